//! Bounded reads and atomic, durable writes of small files.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{ConfigError, PathContext};

const MAX_FILE_BYTES: u64 = 16 << 20;

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Mode 0644, less the umask.
    Public,
    /// Mode 0600 from the moment the file exists.
    OwnerOnly,
}

/// Replaces the file at `path` atomically and durably, and creates missing parent directories.
pub fn write_file(path: &Path, contents: &[u8], access: Access) -> Result<(), ConfigError> {
    let mode = match access {
        Access::Public => 0o644,
        Access::OwnerOnly => 0o600,
    };
    let directory = get_parent_directory(path)?;
    create_directory(&directory, Access::Public)?;
    let replace_file = || -> io::Result<()> {
        let mut file = tempfile::Builder::new()
            .prefix(&format_temporary_prefix(path))
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(&directory)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(&directory)?.sync_all()
    };
    replace_file().with_path(path)
}

/// Removes the files that killed calls of [`write_file`] left for `path`. No other process may be
/// writing it.
pub(crate) fn remove_temporary_files(path: &Path) -> Result<(), ConfigError> {
    let (directory, prefix) = (get_parent_directory(path)?, format_temporary_prefix(path));
    for entry in std::fs::read_dir(&directory).into_iter().flatten() {
        let entry = entry.with_path(&directory)?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            std::fs::remove_file(entry.path()).with_path(&entry.path())?;
        }
    }
    Ok(())
}

/// The name is cut, so that the result fits into the 255 bytes of a file name.
fn format_temporary_prefix(path: &Path) -> String {
    format!(".{:.60}.tmp-", path.file_name().unwrap_or_default().to_string_lossy())
}

/// Returns whether a killed [`write_file`] leaves such a name. Up to release 0.2.0, its prefix was `.tmp`.
pub fn is_temporary_name(name: &OsStr) -> bool {
    name.as_encoded_bytes().split_last_chunk::<6>().is_some_and(|(prefix, random)| {
        let has_prefix =
            prefix == b".tmp" || (prefix.starts_with(b".") && prefix.ends_with(b".tmp-"));
        has_prefix && random.iter().all(u8::is_ascii_alphanumeric)
    })
}

/// Opens `path` with `options`, and makes it private before anything is written, also if it existed.
/// A device or a pipe, such as `/dev/stdout`, keeps its mode.
pub fn open_private_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let file = options.mode(0o600).open(path)?;
    let metadata = file.metadata()?;
    if metadata.is_file() && metadata.permissions().mode() & 0o077 != 0 {
        file.set_permissions(Permissions::from_mode(0o600))?;
    }
    Ok(file)
}

/// Creates or truncates the output file at `path`, with [`open_private_file`].
pub fn create_private_file(path: &Path) -> io::Result<File> {
    open_private_file(path, File::options().write(true).create(true).truncate(true))
}

/// Creates the directory at `path` and its missing parents, durably. A sync of a file or of its
/// directory does not cover that directory's own entry in its parent.
pub fn create_directory(path: &Path, access: Access) -> Result<(), ConfigError> {
    let mode = match access {
        Access::Public => 0o777,
        Access::OwnerOnly => 0o700,
    };
    let create_durably = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        DirBuilder::new().recursive(true).mode(mode).create(&path)?;
        let mut parents = path.ancestors().skip(1).take(missing_count);
        parents.try_for_each(|parent| File::open(parent)?.sync_all())
    };
    create_durably().with_path(path)
}

/// Refuses a directory with any content, which may be the only copy of another ledger's keys.
pub(crate) fn create_empty_directory(directory: &Path) -> Result<(), ConfigError> {
    create_directory(directory, Access::Public)?;
    match fs::read_dir(directory).with_path(directory)?.next() {
        Some(_) => Err("the output directory is not empty").with_path(directory),
        None => Ok(()),
    }
}

/// Writes `value` to `path` as indented JSON, like [`write_file`] with [`Access::Public`].
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), ConfigError> {
    let text = serde_json::to_string_pretty(value).with_path(path)? + "\n";
    write_file(path, text.as_bytes(), Access::Public)
}

/// Parses the JSON file at `path`.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    serde_json::from_slice(&read_file(path)?).with_path(path)
}

pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>, ConfigError> {
    let mut contents = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut contents))
        .with_path(path)?;
    if contents.len() as u64 > MAX_FILE_BYTES {
        return Err(format!("file is larger than {MAX_FILE_BYTES} bytes")).with_path(path);
    }
    Ok(contents)
}

/// Like [`read_file`], but refuses a file that anyone but its owner can access.
pub(crate) fn read_private_file(path: &Path) -> Result<Vec<u8>, ConfigError> {
    check_access(path, Access::OwnerOnly).and_then(|()| read_file(path))
}

/// Fails if the file's mode gives other users more than `access` does.
pub(crate) fn check_access(path: &Path, access: Access) -> Result<(), ConfigError> {
    let mode = fs::metadata(path).with_path(path)?.permissions().mode() & 0o777;
    let (forbidden_bits, exposure, remedy) = match access {
        Access::Public => (0o022, "write", "go-w"),
        Access::OwnerOnly => (0o077, "access", "600"),
    };
    match mode & forbidden_bits {
        0 => Ok(()),
        _ => {
            Err(format!("mode is {mode:04o}, so other users can {exposure} it; run chmod {remedy}"))
                .with_path(path)
        }
    }
}

/// Returns the absolute path of the directory that contains `path`.
pub(crate) fn get_parent_directory(path: &Path) -> Result<PathBuf, ConfigError> {
    let mut directory = std::path::absolute(path).with_path(path)?;
    directory.pop();
    Ok(directory)
}

/// Resolves `paths`, which the file at `file_path` contains, against that file's directory.
pub(crate) fn resolve_paths<'a>(
    file_path: &Path,
    paths: impl IntoIterator<Item = &'a mut PathBuf>,
) -> Result<(), ConfigError> {
    let directory = get_parent_directory(file_path)?;
    for path in paths {
        *path = directory.join(&*path);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_of_a_temporary_file_is_recognized() {
        let prefix = format_temporary_prefix(Path::new("backup.json"));
        let file = tempfile::NamedTempFile::with_prefix(prefix).unwrap();
        assert!(is_temporary_name(file.path().file_name().unwrap()));
        assert!(!is_temporary_name("notes.tmp-a1B2c3".as_ref()));
    }
}
