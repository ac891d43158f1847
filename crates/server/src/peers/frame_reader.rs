//! Reads the frames of a connection between replicas, and reports those that arrive slowly.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

/// A block has up to 19 MB with details. Release 0.3, which accepts 16 MiB, gets none of those.
const MAX_FRAME_BYTES: usize = 32 << 20;
/// Progress means this many further bytes. With the default election timeout, a connection below
/// 7 to 14 Mbit/s is therefore silent, and a leader whose network has degraded that far is replaced.
const CHUNK_BYTES: usize = 256 << 10;
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(10);

/// Replaces `frame` with the next frame of `stream`. It is public for fuzzers.
#[doc(hidden)]
pub async fn read_frame(
    stream: &mut (impl AsyncRead + Unpin),
    frame: &mut Vec<u8>,
) -> io::Result<()> {
    read_frame_with_progress(stream, frame, |_| {}).await
}

/// Like [`read_frame`]. While a large frame arrives, it calls `report_progress` with the bytes so far.
pub(super) async fn read_frame_with_progress(
    stream: &mut (impl AsyncRead + Unpin),
    frame: &mut Vec<u8>,
    mut report_progress: impl FnMut(&[u8]),
) -> io::Result<()> {
    let length = stream.read_u32_le().await? as usize;
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("a frame of {length} bytes is too large")));
    }
    frame.resize(length, 0);
    let (mut offset, mut report_time) = (0, None);
    while length - offset > CHUNK_BYTES {
        let last_time = *report_time.get_or_insert_with(Instant::now);
        offset += stream.read_exact(&mut frame[offset..][..CHUNK_BYTES]).await?;
        if last_time.elapsed() >= MIN_REPORT_INTERVAL {
            report_progress(&frame[..offset]);
            report_time = Some(Instant::now());
        }
    }
    stream.read_exact(&mut frame[offset..]).await.map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    /// Returns the number of reports while a frame arrives with `interval` between its chunks.
    async fn count_reports(interval: Duration) -> usize {
        let expected = Vec::from_iter((0..10 * CHUNK_BYTES + 7).map(|index| (index % 251) as u8));
        let (mut writer, mut reader) = tokio::io::duplex(expected.len() + 4);
        let write = async {
            writer.write_u32_le(expected.len() as u32).await.unwrap();
            for chunk in expected.chunks(CHUNK_BYTES) {
                tokio::time::sleep(interval).await;
                writer.write_all(chunk).await.unwrap();
            }
        };
        let (mut frame, mut report_count) = (Vec::new(), 0);
        let read = read_frame_with_progress(&mut reader, &mut frame, |start| {
            assert!(expected.starts_with(start));
            report_count += 1;
        });
        tokio::join!(write, read).1.unwrap();
        assert_eq!(frame, expected);
        report_count
    }

    #[tokio::test(start_paused = true)]
    async fn frame_at_4_mbit_is_not_reported_within_an_election_timeout() {
        let (mut writer, mut reader) = tokio::io::duplex(1 << 20);
        writer.write_u32_le(1 << 20).await.unwrap();
        let write = async {
            for _ in 0..30 {
                tokio::time::sleep(Duration::from_millis(10)).await;
                writer.write_all(&[0; 5000]).await.unwrap();
            }
        };
        let mut frame = Vec::new();
        let read = read_frame_with_progress(&mut reader, &mut frame, |_| panic!("it is progress"));
        tokio::select! {
            () = write => {}
            result = read => panic!("the frame is incomplete: {result:?}"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_frame_is_reported() {
        assert_eq!(count_reports(Duration::ZERO).await, 0);
        assert_eq!(count_reports(MIN_REPORT_INTERVAL).await, 10);
    }
}
