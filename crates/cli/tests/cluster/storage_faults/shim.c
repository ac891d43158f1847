// Raises SIGPIPE just before a process replaces itself, as another thread's write to a closed
// connection does.
#define _GNU_SOURCE
#include <signal.h>
#include <unistd.h>

int execv(const char *path, char *const arguments[]) {
  raise(SIGPIPE);
  return execve(path, arguments, environ);
}

int execvp(const char *path, char *const arguments[]) {
  raise(SIGPIPE);
  return execvpe(path, arguments, environ);
}
