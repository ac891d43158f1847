// probe DIR quorum_bytes direct bulk_kb bulk_mb_s bulk_direct
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <fcntl.h>
#include <unistd.h>
#include <pthread.h>
#include <time.h>
char*dir;int qb,direct,bk,bm,bd;double T=2;pthread_barrier_t bar;
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
double lat[12][20000];int n[12];long bulk[21];
void*w(void*a){long i=(long)a;char p[200];sprintf(p,"%s/p%ld",dir,i);int fd=open(p,O_CREAT|O_RDWR,0600);char*b=aligned_alloc(4096,4<<20);memset(b,1,4<<20);
 long size=80<<20;if(lseek(fd,0,SEEK_END)<size){for(long o=0;o<size;o+=4096)pwrite(fd,b,4096,o);fdatasync(fd);}
 if(direct){posix_fadvise(fd,0,0,POSIX_FADV_DONTNEED);close(fd);fd=open(p,O_RDWR|O_DIRECT);}else for(long o=0;o<size;o+=4096)pread(fd,b,4096,o);
 pthread_barrier_wait(&bar);double s=now(),per=i<12?0.00115:0.01;int len=i<12?qb:qb*10;long o=0;double nx=s+per*(i<12?(i/4)/3.0:(i-12)/9.0);
 while(now()<s+T){double d=nx-now();if(d>0)usleep(d*1e6);double t=now();nx=(nx+per>t)?nx+per:t+per;
  if(direct){long a0=o&~511L,e=(o+len+511)&~511L;pwrite(fd,b,e-a0,a0);}else pwrite(fd,b,len,o);fdatasync(fd);o=(o+len)%(size-(1<<20));if(i<12)lat[i][n[i]++]=now()-t;}return 0;}
void*bw(void*a){long i=(long)a;char p[200];sprintf(p,"%s/b%ld-%d",dir,i,getpid());int fd=open(p,O_CREAT|O_RDWR|(bd&1?O_DIRECT:0),0600);if(!(bd&4))fallocate(fd,0,0,100<<20);char*b=aligned_alloc(4096,4<<20);memset(b,1,4<<20);
 pthread_barrier_wait(&bar);if(!bk){unlink(p);return 0;}double s=now(),per=bk/1024.0/bm,nx=s+per*i/21;
 while(now()<s+T){double d=nx-now();if(d>0)usleep(d*1e6);nx+=per;pwrite(fd,b,bk<<10,bulk[i]);
  if(bd&8){}else if(bd&2)sync_file_range(fd,bulk[i],bk<<10,SYNC_FILE_RANGE_WRITE|SYNC_FILE_RANGE_WAIT_AFTER);else fdatasync(fd);bulk[i]+=bk<<10;}return 0;}
int c(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
int main(int argc,char**v){dir=v[1];qb=atoi(v[2]);direct=atoi(v[3]);bk=atoi(v[4]);bm=atoi(v[5]);bd=atoi(v[6]);pthread_barrier_init(&bar,0,42);pthread_t t[42];
 for(long i=0;i<21;i++){pthread_create(t+i,0,w,(void*)i);pthread_create(t+21+i,0,bw,(void*)i);}for(int i=0;i<42;i++)pthread_join(t[i],0);
 static double all[240000];int m=0;long bb=0;for(int i=0;i<12;i++)for(int j=0;j<n[i];j++)all[m++]=lat[i][j];for(int i=0;i<21;i++)bb+=bulk[i];qsort(all,m,8,c);
 printf("%d %d %dk/%d/%d: %4.0f %.2f %.2f %.2f %.0f\n",qb,direct,bk,bm,bd,m/T/12,all[m/2]*1e3,all[m*97/100]*1e3,all[m*99/100]*1e3,bb/T/1e6);}
