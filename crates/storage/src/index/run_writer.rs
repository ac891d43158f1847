//! Writes a run from sorted pairs in one pass and constant memory.

use std::{io, mem};

use super::Pair;
use super::data_page::DataPageBuilder;
use super::filter_page::{FilterPage, PARTITIONS_PER_PAGE, Probe, get_partition};
use super::paged_file::{PageOutput, PagedFile};
use super::run::{MAGIC, Run, RunDescriptor, format_run_name};
use crate::Disk;
use crate::format::HEADER_SIZE;

pub(super) struct RunWriter {
    run: Run,
    filter_page_count: u64,
    filter_page: Box<FilterPage>,
    /// The directory entries of all earlier partitions are set.
    next_partition: u64,
    data_page: DataPageBuilder,
    /// The number of completed data pages, which is the index of `data_page`.
    data_page_count: u64,
    filter_output: PageOutput,
    data_output: PageOutput,
}

impl RunWriter {
    /// Starts a run that will get exactly `pair_count` pairs, at least one.
    pub fn create(
        disk: &dyn Disk,
        index_name: &str,
        descriptor: RunDescriptor,
        pair_count: u64,
    ) -> io::Result<Self> {
        let (id, checksum_id) = (descriptor.id, descriptor.get_checksum_id());
        let name = format_run_name(index_name, id);
        let file = PagedFile::create(disk, &name, MAGIC, [id, pair_count], checksum_id)?;
        file.write_at(HEADER_SIZE, &descriptor.fingerprint.to_le_bytes())?;
        let run = Run { file, descriptor, pair_count };
        Ok(Self {
            filter_page_count: run.get_filter_page_count(),
            filter_page: Box::default(),
            next_partition: 0,
            data_page: DataPageBuilder::default(),
            data_page_count: 0,
            filter_output: PageOutput::new(checksum_id, 1),
            data_output: PageOutput::new(checksum_id, run.get_data_start()),
            run,
        })
    }

    /// Adds a pair whose key is at least the previous one. Does no I/O.
    pub fn add_pair(&mut self, pair: Pair) {
        while !self.data_page.try_add_pair(pair) {
            self.complete_data_page();
        }
        self.advance_to_partition(get_partition(pair.0, self.filter_page_count));
        self.filter_page.add_key(&Probe::new(pair.0));
    }

    /// Writes and syncs the completed pages.
    pub fn sync_pages(&mut self) -> io::Result<()> {
        self.filter_output.write_pages(&self.run.file)?;
        self.data_output.write_pages(&self.run.file)?;
        self.run.file.sync()
    }

    /// Completes the run and makes its contents durable.
    pub fn finish(mut self) -> io::Result<Run> {
        if !self.data_page.is_empty() {
            self.complete_data_page();
        }
        self.advance_to_partition(self.filter_page_count * PARTITIONS_PER_PAGE - 1);
        self.filter_output.add_page(self.filter_page.0);
        self.sync_pages()?;
        self.run.file.bypass_cache();
        self.run.descriptor.page_count = self.data_output.get_next_index();
        Ok(self.run)
    }

    fn complete_data_page(&mut self) {
        self.data_output.add_page(self.data_page.take_page());
        self.data_page_count += 1;
    }

    /// Points all new partitions up to `partition` to the current data page.
    fn advance_to_partition(&mut self, partition: u64) {
        while self.next_partition <= partition {
            if self.next_partition > 0 && self.next_partition.is_multiple_of(PARTITIONS_PER_PAGE) {
                self.filter_output.add_page(mem::take(&mut *self.filter_page).0);
            }
            self.filter_page.set_first_data_page(self.next_partition, self.data_page_count);
            self.next_partition += 1;
        }
    }
}
