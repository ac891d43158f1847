use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use bytes::Bytes;
use zledger_config::S3Config;
use zledger_replica::{ArchiveStore, StoreError};

use super::call::READ_TIMEOUT;
use super::{Bucket, Directory};

const NAME: &str = "sg/blocks";

fn write_text(store: &dyn ArchiveStore, text: &'static str) -> Result<(), StoreError> {
    store.write_object(NAME, text.len() as u64, &mut std::iter::once(text.into()))
}

/// Returns a bucket on a loopback server, which passes each request's head to `respond`.
fn serve_bucket(respond: impl Fn(&str, &mut TcpStream) + Send + 'static) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let (mut reader, mut head) = (BufReader::new(stream.unwrap()), String::new());
            while reader.read_line(&mut head).unwrap() > "\r\n".len() {}
            let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
            let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
            reader.read_exact(&mut body).unwrap();
            respond(&head, reader.get_mut());
        }
    });
    let directory = tempfile::tempdir().unwrap();
    let keys_file = directory.path().join("keys.toml");
    let mut file = zledger_config::create_private_file(&keys_file).unwrap();
    file.write_all(b"access_key_id = 'test'\nsecret_access_key = 'test'\n").unwrap();
    let (region, bucket, prefix) = ("test".into(), "ledger".into(), "a+b".into());
    let ca_certificate = None;
    let config =
        S3Config { endpoint, region, bucket, prefix, keys_file, ca_certificate, allow_http: true };
    Bucket::new(&config).unwrap()
}

fn send_error(stream: &mut TcpStream, status: u16, code: &str) {
    let body = format!("<?xml version=\"1.0\"?><Error><Code>{code}</Code><Key>k</Key></Error>");
    write!(stream, "HTTP/1.1 {status} -\r\nConnection: close\r\n\r\n{body}").unwrap();
}

#[test]
fn later_upload_does_not_replace_an_object() {
    let directory = tempfile::tempdir().unwrap();
    let store = Directory::new(directory.path());
    for text in ["first", "second"] {
        write_text(&store, text).unwrap();
        assert_eq!(store.read_object(NAME, 0..100).unwrap().bytes, "first");
    }
    assert_eq!(directory.path().join("sg").read_dir().unwrap().count(), 1);
}

#[test]
fn interrupted_upload_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let store = Directory::new(directory.path());
    store.write_object(NAME, 100, &mut std::iter::once(Bytes::from("short"))).unwrap_err();
    assert_eq!(directory.path().join("sg").read_dir().unwrap().count(), 0);
}

#[test]
fn absent_directory_is_an_outage_and_is_not_created() {
    let directory = tempfile::tempdir().unwrap();
    let store = Directory::new(&directory.path().join("absent"));
    assert!(matches!(store.read_object(NAME, 0..1), Err(StoreError::Unavailable(_))));
    assert!(matches!(write_text(&store, "text"), Err(StoreError::Unavailable(_))));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn hung_directory_affects_no_other_destination() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [hung, healthy] = directories.each_ref().map(|it| Directory::new(it.path()));
    write_text(&healthy, "text").unwrap();
    let fifo_path = directories[0].path().join("fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, 0o600.into()).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| hung.read_object("fifo", 0..1).unwrap_err());
        }
    });
    assert_eq!(healthy.read_object(NAME, 0..4).unwrap().bytes, "text");
}

#[test]
fn read_that_outlasts_the_timeout_succeeds_while_bytes_arrive() {
    const INTERVAL: Duration = Duration::from_millis(20);
    let size = (READ_TIMEOUT.as_millis() / INTERVAL.as_millis()) as u64 + 20;
    let bucket = serve_bucket(move |head, stream| {
        assert!(head.starts_with("GET /ledger/a%2Bb/sg/blocks "), "{head}");
        stream.set_nodelay(true).unwrap();
        write!(stream, "HTTP/1.1 206 -\r\nContent-Range: bytes 0-{}/999\r\n\r\n", size - 1)
            .unwrap();
        for _ in 0..size {
            std::thread::sleep(INTERVAL);
            stream.write_all(b"x").unwrap();
        }
    });
    let part = bucket.read_object(NAME, 0..size).unwrap();
    assert_eq!((part.bytes.len() as u64, part.object_size), (size, 999));
}

#[test]
fn read_with_a_deadline_ends_although_bytes_arrive() {
    let bucket = serve_bucket(|_, stream| {
        stream.set_nodelay(true).unwrap();
        write!(stream, "HTTP/1.1 206 -\r\nContent-Range: bytes 0-9998/9999\r\n\r\n").unwrap();
        while stream.write_all(b"x").is_ok() {
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    let result = bucket.read_object_within(NAME, 0..9999, Duration::from_millis(100));
    assert!(result.unwrap().is_none());
}

#[test]
fn error_code_tells_a_missing_object_from_a_failed_store() {
    let read = |status, code| {
        let bucket = serve_bucket(move |_, stream| send_error(stream, status, code));
        bucket.read_object(NAME, 0..1).unwrap_err()
    };
    assert_eq!(read(404, "NoSuchKey"), StoreError::Missing(NAME.into()));
    assert_eq!(read(403, "AccessDenied"), StoreError::Denied(NAME.into()));
    assert!(matches!(read(403, "InvalidObjectState"), StoreError::Refused(_)));
    for (status, code) in [(404, "NoSuchBucket"), (403, "InvalidAccessKeyId"), (503, "SlowDown")] {
        assert!(matches!(read(status, code), StoreError::Unavailable(it) if it.contains(code)));
    }
}

#[test]
fn upload_is_unconditional_only_for_a_store_that_implements_no_condition() {
    for (status, is_second_accepted) in [(501, true), (507, false), (409, false)] {
        let bucket = serve_bucket(move |head, stream| match head {
            _ if head.starts_with("GET") => send_error(stream, 404, "NoSuchKey"),
            _ if head.contains("if-none-match: *") => send_error(stream, status, "Refused"),
            _ => send_error(stream, 200, ""),
        });
        write_text(&bucket, "text").unwrap_err();
        assert_eq!(write_text(&bucket, "text").is_ok(), is_second_accepted, "{status}");
    }
}
