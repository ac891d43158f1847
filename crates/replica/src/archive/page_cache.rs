//! The pages that were last read from the archive.

use std::collections::VecDeque;
use std::sync::Arc;

use zledger_consensus::Entry;

const MAX_CACHED_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct PageCache {
    /// With their sizes, oldest first. Each has at least one entry.
    pages: VecDeque<(Arc<[Entry]>, usize)>,
    byte_count: usize,
}

impl PageCache {
    pub fn find_page(&self, height: u64) -> Option<Arc<[Entry]>> {
        let has_height = |page: &&Arc<[Entry]>| {
            height.checked_sub(page[0].index).is_some_and(|offset| offset < page.len() as u64)
        };
        self.pages.iter().map(|(page, _)| page).rfind(has_height).cloned()
    }

    pub fn insert_page(&mut self, page: Arc<[Entry]>) {
        /// It also bounds the number of pages, which a lookup scans.
        const MIN_PAGE_BYTES: usize = 128 << 10;
        let get_size = |it: &Entry| size_of::<Entry>() + it.context.len() + it.payload.len();
        let size = page.iter().map(get_size).sum::<usize>().max(MIN_PAGE_BYTES);
        self.byte_count += size;
        while self.byte_count > MAX_CACHED_BYTES
            && let Some((_, evicted_size)) = self.pages.pop_front()
        {
            self.byte_count -= evicted_size;
        }
        self.pages.push_back((page, size));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_pages_evict_by_their_size() {
        let (mut cache, payload) = (PageCache::default(), bytes::Bytes::from(vec![0; 12 << 20]));
        for index in 1..=4 {
            cache.insert_page(
                [Entry { index, payload: payload.clone(), ..Entry::default() }].into(),
            );
        }
        let are_cached = [1, 2, 3, 4].map(|height| cache.find_page(height).is_some());
        assert_eq!(are_cached, [false, false, true, true]);
    }
}
