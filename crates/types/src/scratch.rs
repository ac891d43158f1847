#![allow(missing_docs)]
use std::io::Write;
use std::sync::{Mutex, OnceLock};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static K: [AtomicU64; 32] = [const { AtomicU64::new(0) }; 32];
pub fn knob(i: usize) -> u64 { K[i].load(Relaxed) }
static B: Mutex<Vec<u8>> = Mutex::new(Vec::new());
pub fn now() -> u64 { std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 }
pub fn record(stage: u64, value: u64) {
    static ON: OnceLock<bool> = OnceLock::new();
    if !*ON.get_or_init(|| {
        let Ok(d) = std::env::var("ZL_TRACE") else { return false };
        let mut f = std::fs::File::create(format!("{d}/{}", std::process::id())).unwrap();
        std::thread::spawn(move || loop {
            std::thread::sleep(std::time::Duration::from_millis(100));
            if let Ok(t) = std::fs::read_to_string("/dev/shm/zlknobs") { for (k, v) in K.iter().zip(t.split_whitespace()) { k.store(v.parse().unwrap(), Relaxed); } }
            let b = std::mem::replace(&mut *B.lock().unwrap(), Vec::with_capacity(1 << 17));
            f.write_all(&b).unwrap();
        });
        true
    }) { return }
    let mut b = B.lock().unwrap();
    b.extend(now().to_le_bytes());
    b.extend((value << 8 | stage).to_le_bytes());
}
