//! A second copy of the end of the active segment.
//!
//! A batch continues in the physical sector in which the previous one ended, and a power loss can
//! destroy a physical sector that is being written. So the file of the active segment ends with two
//! slots. Each batch also goes to the older slot, with all earlier bytes of its first physical
//! sector, and one sync covers both writes. A large batch is synced first, and only its last
//! physical sector is copied. That copy also proves the rest to be durable.
//!
//! A batch is acknowledged only after its copy is durable. So while every sector of both slots is
//! valid, nothing after the latest complete copy was acknowledged, and damage there is a destroyed
//! write. Without that proof it counts as a lost tail, and nothing is written: the damaged sectors
//! may be readable later. The copy then becomes a [`Patch`].
//!
//! The slots consist of valid sectors without payload, and use their padding. Releases 0.1 and 0.2
//! take them for the remains of a torn batch, and erase them. Sealing truncates them.

use std::cmp::max_by_key;
use std::io;
use std::ops::Range;

use super::corrupted_stream::{UNREADABLE_SECTOR, accept_corruption, read_sectors};
use super::patch::Patch;
use super::sector::{PAYLOAD_SIZE, decode_sector, fill_sector, get_file_offset, get_sector_index};
use super::sector_buffer::SectorBuffer;
use super::segment::{Segment, SegmentName};
use super::stream_writer::WriteMode;
use crate::Disk;
use crate::disk::{PHYSICAL_SECTOR_SIZE, SECTOR_SIZE};
use crate::format::{
    CHECKSUM_SIZE, HEADER_SIZE, StoredFile, get_array, store_checksum, strip_checksum,
};

/// Slot size, minimum length of the file, start offset and byte count, of 8 bytes each.
const PREFIX_SIZE: usize = 32;
/// Holds the copy of one physical sector. Every slot size is a power of two.
const MIN_SLOT_SIZE: u64 = 2 * PHYSICAL_SECTOR_SIZE as u64;
const MAX_DEFAULT_SLOT_SIZE: u64 = 256 << 10;
const READ_SIZE: usize = 256 << 10;
/// A durable offset beyond every stream. It makes each scan report that the stream's end is lost.
const LOST_END_OFFSET: u64 = u32::MAX as u64;

/// The end of a stream, from the start of a physical sector.
#[derive(Debug, Default)]
pub(super) struct StreamTail {
    pub start_offset: u64,
    pub bytes: Vec<u8>,
    /// The durable length of the stream.
    pub durable_offset: u64,
}

impl StreamTail {
    pub fn get_end_offset(&self) -> u64 {
        self.start_offset + self.bytes.len() as u64
    }

    /// Returns the bytes from the stream offset `start_offset` on.
    pub fn get_suffix(&self, start_offset: u64) -> &[u8] {
        &self.bytes[(start_offset - self.start_offset) as usize..]
    }

    /// Records that all bytes are durable, and keeps only those of the last physical sector.
    pub fn mark_durable(&mut self) {
        self.durable_offset = self.get_end_offset();
        let start_offset = get_tail_offset(self.durable_offset);
        self.bytes.drain(..(start_offset - self.start_offset) as usize);
        self.start_offset = start_offset;
    }

    pub fn copy_durable_part(&self) -> Self {
        let bytes = self.bytes[..(self.durable_offset - self.start_offset) as usize].to_vec();
        Self { bytes, ..*self }
    }

    fn get_copy_size(&self) -> u64 {
        let size = PREFIX_SIZE + self.bytes.len() + CHECKSUM_SIZE;
        (size.div_ceil(PAYLOAD_SIZE) * SECTOR_SIZE) as u64
    }
}

/// Returns the stream offset of the physical sector that holds the last byte before `end_offset`.
pub(super) fn get_tail_offset(end_offset: u64) -> u64 {
    let file_offset = get_physical_offset(end_offset.saturating_sub(1));
    (file_offset / SECTOR_SIZE as u64).saturating_sub(1) * PAYLOAD_SIZE as u64
}

/// Returns the file offset of the physical sector that holds `stream_offset`.
fn get_physical_offset(stream_offset: u64) -> u64 {
    let file_offset = get_file_offset(get_sector_index(stream_offset));
    file_offset - file_offset % PHYSICAL_SECTOR_SIZE as u64
}

fn get_index_at(file_offset: u64) -> u64 {
    file_offset / SECTOR_SIZE as u64 - 1
}

/// The two slots at the end of a segment's file.
#[derive(Debug)]
pub(super) struct TailSlots {
    file_offset: u64,
    slot_size: u64,
    older_index: u64,
    buffer: SectorBuffer,
}

impl TailSlots {
    /// Extends the file by two slots that both hold `tail`, without a sync. They leave a gap
    /// after `min_offset`, so that the batch with the seal seldom reaches them. They need not hold a
    /// batch above `max_copy_bytes`.
    pub fn create(
        segment: &Segment,
        min_offset: u64,
        tail: &StreamTail,
        max_copy_bytes: u64,
    ) -> io::Result<Self> {
        let default_size = (segment.min_length / 64).clamp(MIN_SLOT_SIZE, MAX_DEFAULT_SLOT_SIZE);
        let [gap_size, slot_size] = [u64::MAX, max_copy_bytes.saturating_add(MIN_SLOT_SIZE)]
            .map(|limit| default_size.min(limit).max(tail.get_copy_size()).next_power_of_two());
        let min_offset = min_offset.max(segment.file.get_length()?);
        let file_offset = (min_offset + gap_size).next_multiple_of(PHYSICAL_SECTOR_SIZE as u64);
        let mut slots =
            Self { file_offset, slot_size, older_index: 0, buffer: SectorBuffer::default() };
        let mut copy = slots.encode_copy(segment, tail);
        copy.resize(slot_size as usize / SECTOR_SIZE * PAYLOAD_SIZE, 0);
        slots.encode_padding(segment, file_offset, tail, &copy.repeat(2));
        segment.file.write_at(file_offset, &slots.buffer)?;
        Ok(slots)
    }

    /// Returns the file offset up to which the stream can grow.
    pub fn get_file_offset(&self) -> u64 {
        self.file_offset
    }

    pub fn can_hold(&self, tail: &StreamTail) -> bool {
        tail.get_copy_size() <= self.slot_size
    }

    /// Writes `tail` to the older slot, without a sync. The other slot must be durable.
    pub fn write_copy(
        &mut self,
        segment: &Segment,
        tail: &StreamTail,
        mode: WriteMode,
    ) -> io::Result<()> {
        let file_offset = self.file_offset + self.older_index * self.slot_size;
        self.older_index ^= 1;
        let mut copy = self.encode_copy(segment, tail);
        if mode == WriteMode::Buffered {
            let unit = PHYSICAL_SECTOR_SIZE / SECTOR_SIZE * PAYLOAD_SIZE;
            copy.resize(copy.len().next_multiple_of(unit), 0);
        }
        self.encode_padding(segment, file_offset, tail, &copy);
        match mode {
            WriteMode::Direct => segment.file.write_at(file_offset, &self.buffer),
            WriteMode::Buffered => segment.file.write_buffered_at(file_offset, &self.buffer),
        }
    }

    /// Fills the buffer with the sectors from `file_offset` on, which hold `data` in their padding.
    fn encode_padding(
        &mut self,
        segment: &Segment,
        file_offset: u64,
        tail: &StreamTail,
        data: &[u8],
    ) {
        let position = [segment.sequence, get_index_at(file_offset)];
        self.buffer.reset(data.len());
        self.buffer.append_sectors(position, tail.durable_offset, data, false);
    }

    fn encode_copy(&self, segment: &Segment, tail: &StreamTail) -> Vec<u8> {
        let prefix =
            [self.slot_size, segment.min_length, tail.start_offset, tail.bytes.len() as u64];
        let prefix = prefix.map(u64::to_le_bytes);
        let mut copy = [prefix.as_flattened(), &tail.bytes, &[0; CHECKSUM_SIZE]].concat();
        store_checksum([segment.sequence, tail.durable_offset], &mut copy);
        copy
    }
}

/// A complete copy that was read from a slot.
struct StoredCopy {
    /// The file range of both slots.
    slots: Range<u64>,
    min_length: u64,
    tail: StreamTail,
}

impl StoredCopy {
    /// Tries each slot size, because the segment's header may be destroyed.
    fn find_latest(file: &StoredFile, sequence: u64) -> io::Result<Option<Self>> {
        let length = accept_corruption(file.get_length())?.unwrap_or(0);
        let (mut copies, mut slot_size) = (Vec::new(), MIN_SLOT_SIZE);
        while length.is_multiple_of(PHYSICAL_SECTOR_SIZE as u64) && 2 * slot_size < length {
            let slots = length - 2 * slot_size..length;
            for offset in [slots.start, slots.start + slot_size] {
                copies.extend(Self::read_slot(file, sequence, slots.clone(), offset)?);
            }
            slot_size *= 2;
        }
        Ok(copies.into_iter().max_by_key(|copy| copy.tail.get_end_offset()))
    }

    fn read_slot(
        file: &StoredFile,
        sequence: u64,
        slots: Range<u64>,
        offset: u64,
    ) -> io::Result<Option<Self>> {
        let slot_size = (slots.end - slots.start) / 2;
        let head = Region::read(file, sequence, offset..offset + PHYSICAL_SECTOR_SIZE as u64)?;
        if head.get_payload_length(get_index_at(offset)) != Some(0) {
            return Ok(None);
        }
        let slot = Region::read(file, sequence, offset..offset + slot_size)?;
        Ok(Self::decode_slot(&slot, slots, offset))
    }

    /// Returns the latest of this copy and those in `region`, which is a later read of both slots.
    fn select_latest(self, region: &Region) -> Self {
        let slots = self.slots.clone();
        let offsets = [slots.start, slots.start.midpoint(slots.end)].into_iter();
        let copies = offsets.filter_map(|offset| Self::decode_slot(region, slots.clone(), offset));
        copies.fold(self, |latest, copy| max_by_key(copy, latest, |it| it.tail.get_end_offset()))
    }

    /// `region` must contain the slot at `offset`.
    fn decode_slot(region: &Region, slots: Range<u64>, offset: u64) -> Option<Self> {
        let (sequence, slot_size) = (region.sequence, (slots.end - slots.start) / 2);
        let indexes = get_index_at(offset)..get_index_at(offset + slot_size);
        let sector = decode_sector(sequence, indexes.start, region.get_sector(indexes.start));
        let sector = sector.filter(|sector| sector.payload.is_empty())?;
        let [stored_size, min_length, start_offset, byte_count] =
            [0, 8, 16, 24].map(|offset| u64::from_le_bytes(get_array(sector.padding, offset)));
        if stored_size != slot_size || byte_count > slot_size || start_offset > slots.start {
            return None;
        }
        let sectors = indexes.map_while(|it| decode_sector(sequence, it, region.get_sector(it)));
        let copy = sectors.map(|sector| sector.padding).collect::<Vec<_>>().concat();
        let durable_offset = sector.durable_offset;
        let copy = (copy.get(..PREFIX_SIZE + byte_count as usize + CHECKSUM_SIZE))
            .and_then(|copy| strip_checksum([sequence, durable_offset], copy));
        let tail = copy.map(|copy| copy[PREFIX_SIZE..].to_vec());
        let tail = tail.map(|bytes| StreamTail { start_offset, bytes, durable_offset });
        let is_before_slots = |tail: &StreamTail| {
            tail.start_offset.is_multiple_of(PAYLOAD_SIZE as u64)
                && get_physical_offset(tail.get_end_offset()) < slots.start
        };
        tail.filter(is_before_slots).map(|tail| Self { slots, min_length, tail })
    }
}

/// Whole physical sectors of a segment, in memory. Unreadable ones hold invalid bytes.
#[derive(Clone)]
struct Region {
    sequence: u64,
    file_offset: u64,
    bytes: Vec<u8>,
    unreadable_ranges: Vec<Range<u64>>,
}

impl Region {
    fn read(file: &StoredFile, sequence: u64, range: Range<u64>) -> io::Result<Self> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut unreadable_ranges = Vec::new();
        for (chunk, offset) in bytes.chunks_mut(READ_SIZE).zip(range.clone().step_by(READ_SIZE)) {
            unreadable_ranges.extend(read_sectors(&**file, offset, chunk)?);
        }
        Ok(Self { sequence, file_offset: range.start, bytes, unreadable_ranges })
    }

    fn list_indexes(&self) -> Range<u64> {
        let end_offset = self.file_offset + self.bytes.len() as u64;
        get_index_at(self.file_offset.max(SECTOR_SIZE as u64))..get_index_at(end_offset)
    }

    fn get_sector(&self, index: u64) -> &[u8] {
        &self.bytes[(get_file_offset(index) - self.file_offset) as usize..][..SECTOR_SIZE]
    }

    fn set_sector(&mut self, index: u64, sector: &[u8]) {
        let offset = (get_file_offset(index) - self.file_offset) as usize;
        self.bytes[offset..offset + SECTOR_SIZE].copy_from_slice(sector);
    }

    /// Returns `None` unless the sector is valid.
    fn get_payload_length(&self, index: u64) -> Option<usize> {
        Some(decode_sector(self.sequence, index, self.get_sector(index))?.payload.len())
    }

    fn is_zero(&self, index: u64) -> bool {
        self.get_sector(index) == [0; SECTOR_SIZE]
    }

    fn is_corrupt(&self, index: u64) -> bool {
        !self.is_zero(index) && self.get_payload_length(index).is_none()
    }

    /// Returns the greatest stream length that a valid sector proves to have been durable.
    fn find_durable_offset(&self) -> u64 {
        let indexes = self.list_indexes().filter(|&index| !self.is_zero(index));
        let sectors =
            indexes.filter_map(|it| decode_sector(self.sequence, it, self.get_sector(it)));
        sectors.map(|sector| sector.durable_offset).max().unwrap_or(0)
    }

    /// Zeroes the corrupt sectors from `first_index` on. Returns the file offset of the first.
    fn erase_corrupt_sectors(&mut self, first_index: u64) -> Option<u64> {
        let indexes = first_index..self.list_indexes().end;
        let indexes = Vec::from_iter(indexes.filter(|&index| self.is_corrupt(index)));
        indexes.iter().for_each(|&index| self.set_sector(index, &[0; SECTOR_SIZE]));
        indexes.first().map(|&index| get_file_offset(index))
    }

    /// Returns the sectors that differ from `stored`, or could not be read. A device fails the read
    /// of a whole physical sector, so a patch must hold all of an unreadable one.
    fn create_patch(&self, stored: &Self) -> Patch {
        let sectors = self.bytes.as_chunks().0.iter().zip(stored.bytes.as_chunks().0);
        let offsets = (self.file_offset..).step_by(SECTOR_SIZE);
        (offsets.zip(sectors))
            .filter(|(_, (sector, stored))| sector != stored || **stored == UNREADABLE_SECTOR)
            .map(|(offset, (sector, _))| (offset, *sector))
            .collect()
    }

    /// Durably writes the physical sectors that differ from `stored`. Each is written whole,
    /// because a device cannot change a part of an unreadable one.
    fn write_changes(&self, file: &StoredFile, stored: &Self) -> io::Result<()> {
        if self.bytes == stored.bytes {
            return Ok(());
        }
        let [sectors, stored_sectors] =
            [self, stored].map(|it| it.bytes.chunks(PHYSICAL_SECTOR_SIZE));
        let offsets = (self.file_offset..).step_by(PHYSICAL_SECTOR_SIZE);
        for ((sector, stored_sector), offset) in sectors.zip(stored_sectors).zip(offsets) {
            if sector != stored_sector {
                file.write_at(offset, sector)?;
            }
        }
        file.sync()
    }
}

/// The result of [`restore_tail`].
#[derive(Default)]
pub(super) struct RestoredTail {
    /// A description of the first damage, if there was more than a tear.
    pub corruption: Option<String>,
    /// Present if an acknowledged batch may follow the latest copy. The file is then unchanged.
    pub patch: Option<Patch>,
    /// The file ranges whose reads failed, and that were not written.
    pub unreadable_ranges: Vec<Range<u64>>,
}

/// Restores what the unsealed segment `name` lacks of its latest copy, and erases the remains of
/// destroyed writes.
pub(super) fn restore_tail(disk: &dyn Disk, name: SegmentName) -> io::Result<RestoredTail> {
    let sequence = name.sequence;
    let Some(file) = accept_corruption(StoredFile::open_unverified(disk, &name.to_string()))?
    else {
        return Ok(RestoredTail::default());
    };
    file.disable_read_ahead();
    let Some(copy) = StoredCopy::find_latest(&file, sequence)? else {
        return Ok(RestoredTail::default());
    };
    let stored_slots = Region::read(&file, sequence, copy.slots.clone())?;
    // The search may have missed the latest copy because of a transient read error.
    let copy = copy.select_latest(&stored_slots);
    let end_offset = copy.tail.get_end_offset();
    let stream_range = get_physical_offset(copy.tail.start_offset)..copy.slots.start;
    let stored = Region::read(&file, sequence, stream_range)?;
    let is_proven_latest = stored.find_durable_offset() <= end_offset
        && stored_slots.list_indexes().all(|it| stored_slots.get_payload_length(it) == Some(0));

    let mut restored = stored.clone();
    let mut damage_offset = apply_copy(&copy, &mut restored);
    let end_index = get_sector_index(end_offset);
    let last_payload = copy.tail.get_suffix(end_index * PAYLOAD_SIZE as u64);
    if is_proven_latest {
        damage_offset = damage_offset.or(restored.erase_corrupt_sectors(end_index));
    } else if restored.bytes != stored.bytes
        && stored.get_payload_length(end_index) < Some(last_payload.len())
    {
        // The copy must not hide that an acknowledged batch may have followed it.
        let length = last_payload.len();
        let mut sector = [0; SECTOR_SIZE];
        fill_sector(&mut sector, [sequence, end_index], LOST_END_OFFSET, length, last_payload);
        restored.set_sector(end_index, &sector);
    }
    let describe_damage =
        |offset, cause: &str| file.create_corruption_error(offset, cause).to_string();
    let corrupt_index = restored.list_indexes().find(|&index| restored.is_corrupt(index));
    if corrupt_index.is_some() || restored.find_durable_offset() == LOST_END_OFFSET {
        let offset = get_file_offset(corrupt_index.unwrap_or(end_index).min(end_index));
        return Ok(RestoredTail {
            corruption: Some(describe_damage(
                offset,
                "the end of the log and its copy are damaged",
            )),
            patch: Some(restored.create_patch(&stored)),
            unreadable_ranges: [stored_slots.unreadable_ranges, stored.unreadable_ranges].concat(),
        });
    }
    restored.write_changes(&file, &stored)?;

    // A physical sector of the slots may hold the only copy until the stream is synced.
    let mut slots = stored_slots.clone();
    if let Some(offset) = slots.erase_corrupt_sectors(slots.list_indexes().start) {
        file.sync()?;
        slots.write_changes(&file, &stored_slots)?;
        damage_offset.get_or_insert(offset);
    }
    let cause = "the end of the log was restored from its other copy";
    let corruption = damage_offset.map(|offset| describe_damage(offset, cause));
    Ok(RestoredTail { corruption, ..RestoredTail::default() })
}

/// Replaces the sectors of `region` that have less than `copy`. Returns the file offset of the
/// first that no torn write explains.
fn apply_copy(copy: &StoredCopy, region: &mut Region) -> Option<u64> {
    let (sequence, mut damage_offset) = (region.sequence, None);
    let StreamTail { start_offset, ref bytes, durable_offset } = copy.tail;
    if region.file_offset == 0
        && strip_checksum([0, 0], &region.bytes[..HEADER_SIZE as usize]).is_none()
    {
        let mut header = Segment::encode_header(sequence, copy.min_length);
        header.resize(SECTOR_SIZE, 0);
        region.bytes[..SECTOR_SIZE].copy_from_slice(&header);
        damage_offset = Some(0);
    }
    let first_index = get_sector_index(start_offset);
    let mut sectors = SectorBuffer::default();
    sectors.reset(bytes.len());
    sectors.append_sectors([sequence, first_index], durable_offset, bytes, true);
    let sectors = sectors.chunks(SECTOR_SIZE).zip(bytes.chunks(PAYLOAD_SIZE));
    for ((sector, payload), index) in sectors.zip(first_index..) {
        let stored_length = region.get_payload_length(index).unwrap_or(0);
        if stored_length < payload.len() {
            let stored_end = index * PAYLOAD_SIZE as u64 + stored_length as u64;
            if region.is_corrupt(index) || stored_end < durable_offset {
                damage_offset.get_or_insert(get_file_offset(index));
            }
            region.set_sector(index, sector);
        }
    }
    damage_offset
}
