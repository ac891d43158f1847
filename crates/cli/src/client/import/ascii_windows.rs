//! Selects the texts that can be a lossy save of another text, or its original.
//!
//! Every encoding keeps a run of ASCII letters and digits. So a saved text has each *window* of its
//! original, which is a short part of such a run, and only the texts with the rarest one can be it.

use unicode_normalization::char::is_combining_mark;

use super::repertoires::fold_text;

const WINDOW_LENGTH: usize = 8;

/// Folded ASCII, padded with zeros.
type Window = [u8; WINDOW_LENGTH];

/// An index of texts, which it identifies by their indexes.
pub struct WindowIndex {
    /// The window at each ASCII character of each folded text, in sorted order.
    windows: Vec<(Window, u32)>,
    /// The rarest window of each text that can lose a character, in sorted order. It can be empty.
    rarest_windows: Vec<(Window, u32)>,
}

impl WindowIndex {
    pub fn new<'a>(texts: impl Iterator<Item = &'a str> + Clone) -> Self {
        let mut index = Self { windows: Vec::new(), rarest_windows: Vec::new() };
        for (text, text_index) in texts.clone().zip(0..) {
            let folded = fold_text(text);
            index.windows.extend(list_suffixes(&folded).map(|it| (pad_window(it), text_index)));
        }
        index.windows.sort_unstable();
        let originals = texts.zip(0..).filter(|(text, _)| can_change(text));
        index.rarest_windows =
            originals.map(|(text, it)| (index.select_rarest_window(text), it)).collect();
        index.rarest_windows.sort_unstable();
        index
    }

    /// Returns the indexes of the texts that can be a save or the original of `text`, with repeats.
    /// Returns `None` if `text` has no window, so that any text can be its save.
    pub fn list_candidates(&self, text: &str) -> Option<impl Iterator<Item = usize>> {
        let saves = match can_change(text) {
            false => &[],
            true => self.find_saves(Some(self.select_rarest_window(text)).filter(|it| it[0] != 0)?),
        };
        let mut windows = vec![Window::default()];
        for suffix in list_suffixes(&fold_text(text)) {
            windows.extend((1..=suffix.len()).map(|length| pad_window(&suffix[..length])));
        }
        let originals = windows.into_iter().flat_map(|it| find_range(&self.rarest_windows, it, it));
        Some(saves.iter().chain(originals).map(|&(_, index)| index as usize))
    }

    fn find_saves(&self, window: Window) -> &[(Window, u32)] {
        find_range(&self.windows, window, window.map(|it| if it == 0 { u8::MAX } else { it }))
    }

    fn select_rarest_window(&self, original: &str) -> Window {
        let runs = list_kept_runs(original);
        let windows = runs.iter().flat_map(|run| run.windows(run.len().min(WINDOW_LENGTH)));
        windows.map(pad_window).min_by_key(|&it| self.find_saves(it).len()).unwrap_or_default()
    }
}

fn can_change(text: &str) -> bool {
    !text.is_ascii() || text.contains('?')
}

fn find_range(entries: &[(Window, u32)], first: Window, last: Window) -> &[(Window, u32)] {
    let entries = &entries[entries.partition_point(|it| it.0 < first)..];
    &entries[..entries.partition_point(|it| it.0 <= last)]
}

/// Iterates over the longest window at each ASCII character of `folded`.
fn list_suffixes(folded: &str) -> impl Iterator<Item = &[u8]> {
    let runs = folded.as_bytes().split(|it| !it.is_ascii());
    runs.flat_map(|run| (0..run.len()).map(|it| &run[it..run.len().min(it + WINDOW_LENGTH)]))
}

/// Returns the non-empty, folded runs of ASCII other than `?`. They omit leading zeros, and a letter
/// that a combining mark follows.
fn list_kept_runs(text: &str) -> Vec<Vec<u8>> {
    let (mut runs, mut run) = (Vec::new(), Vec::new());
    for character in text.chars() {
        if character.is_ascii_alphanumeric() && !(character == '0' && run.is_empty()) {
            run.push(character.to_ascii_lowercase() as u8);
        } else if !character.is_ascii() || character == '?' {
            if is_combining_mark(character) {
                run.pop();
            }
            runs.push(std::mem::take(&mut run));
        }
    }
    runs.into_iter().chain([run]).filter(|run| !run.is_empty()).collect()
}

fn pad_window(bytes: &[u8]) -> Window {
    let mut window = Window::default();
    window[..bytes.len()].copy_from_slice(bytes);
    window
}
