//! Compares a cleared backup with what one host of its region still has.
//!
//! The other regions know nothing of what followed the last head that reached them, which in an
//! outage can be hours of transfers, and changes of members.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::Serialize;
use zledger_config::{ListingRecord, ServerConfig, load_signing_keys};
use zledger_types::encoding::Format;
use zledger_types::{Genesis, PublicKey, Signer};

use crate::commit_record::{CommitRecord, describe_missing_heights};
use crate::overlay::OverlayDisk;
use crate::stopped::{list_added_peer_addresses, list_added_urls, require_stopped};
use crate::surviving_log::SurvivingLog;
use crate::verify::ExecutedBackup;
use crate::{Archive, Clearance, RestoreOptions};

/// What a region's restore has compared on one host, and what the backup lacks of it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HostFindings {
    /// The last height of the host's readable logs, if it has any.
    pub log_height: Option<u64>,
    /// The commit index beside the signing key, if it is readable.
    pub committed_height: Option<u64>,
    /// Each piece of evidence of blocks that the backup lacks. The operator has accepted their loss.
    pub accepted_losses: Vec<String>,
}

/// What the host has beyond the backup, and the operator has agreed to lose.
#[derive(Default)]
pub(crate) struct AcceptedLoss {
    pub findings: HostFindings,
    /// The canonical paths of the logs with such blocks.
    pub directories: Vec<PathBuf>,
    /// The host's record without the lost member sets, if it has any.
    pub listing: Option<ListingRecord>,
}

/// Fails unless the host, whose data directory is `disk`, may start the region from `archive`.
pub(crate) fn check_host(
    archive: &Archive,
    (genesis, signer): (&Genesis, &Signer),
    backup: &ExecutedBackup,
    clearance: &Clearance,
    disk: Arc<OverlayDisk>,
    options: RestoreOptions<'_>,
) -> Result<AcceptedLoss> {
    // These refusals come first, because accepting a loss of blocks does not lift all of them.
    require_listed_key(backup, options.config)?;
    let listing = check_listing(genesis, backup, clearance, options)?;
    Ok(AcceptedLoss { listing, ..check_blocks(archive, signer, clearance, disk, options)? })
}

fn check_blocks(
    archive: &Archive,
    signer: &Signer,
    clearance: &Clearance,
    disk: Arc<OverlayDisk>,
    options: RestoreOptions<'_>,
) -> Result<AcceptedLoss> {
    let restore_term =
        clearance.create_entries(archive)?.last().expect("a restore has an entry").term;
    // The check's consent does not extend to blocks that the region wrote after it.
    let is_older_than_check = |log: &SurvivingLog| -> Result<bool> {
        Ok(!log.follows_restore(restore_term)
            && log.find_last_time_ms()? <= clearance.get_check_time_ms())
    };
    let (mut loss, mut messages) = (AcceptedLoss::default(), Vec::new());
    let AcceptedLoss { findings, directories, .. } = &mut loss;
    for log in SurvivingLog::scan_host(disk, &options.config.data_directory)? {
        findings.log_height = findings.log_height.max(Some(log.end.height).filter(|&it| it > 0));
        let Some(message) = describe_log_loss(&log, archive)? else { continue };
        if options.accepts_rollback || (clearance.accepts_rollback && is_older_than_check(&log)?) {
            findings.accepted_losses.push(message.evidence);
            directories.push(log.directory);
        } else {
            messages.push(message.refusal);
        }
    }
    if let Some(record) = CommitRecord::load(options.config, signer)? {
        findings.committed_height = Some(record.entry.index);
        let is_accepted = options.accepts_rollback
            || (clearance.accepts_rollback
                && record.write_time_ms <= clearance.get_check_time_ms());
        match record.describe_loss(archive)? {
            Some(evidence) if is_accepted => findings.accepted_losses.push(evidence),
            evidence => messages.extend(evidence),
        }
    }
    ensure!(
        messages.is_empty(),
        "{}\nStart no replica. Extend the backup from every disk that survives. After any change \
         of the backup, check it and restore every host again. To lose these blocks instead, pass \
         --accept-rollback",
        messages.join("\n")
    );
    // A directory has several logs if a repair has retained one.
    directories.dedup();
    Ok(loss)
}

/// Two descriptions of the blocks that only a log has, or had.
struct LogLoss {
    evidence: String,
    /// It has the steps that keep the blocks.
    refusal: String,
}

fn describe_log_loss(log: &SurvivingLog, archive: &Archive) -> Result<Option<LogLoss>> {
    let (directory, recorded_height) = (&log.directory, log.recorded_height);
    let recorded_loss = (recorded_height > archive.manifest.height).then(|| {
        let heights = describe_missing_heights(archive, recorded_height);
        format!("{directory:?} records height {recorded_height} as committed; {heights}")
    });
    let Some(difference) = log.find_difference(archive)? else {
        // The directory's other files can outlive all of its log.
        return Ok(recorded_loss.map(|it| LogLoss { evidence: it.clone(), refusal: it }));
    };
    let evidence = recorded_loss.unwrap_or_else(|| {
        let height = log.end.height;
        format!("the log in {directory:?} ends at height {height}, and may have had blocks that the backup lacks")
    });
    Ok(Some(LogLoss { evidence, refusal: log.describe_difference(difference, archive) }))
}

/// Without a listed key, the replica could neither join its peers nor sign a head.
fn require_listed_key(backup: &ExecutedBackup, config: &ServerConfig) -> Result<()> {
    let (membership, replica) = (backup.ledger.get_view().membership, config.replica);
    let members = &membership.get_current().members;
    ensure!(
        members.contains_key(&replica),
        "replica {replica} is no member in the backup; restore replicas {:?}",
        members.keys()
    );
    let keys = load_signing_keys(&config.signing_key)?;
    ensure!(
        keys.iter().any(|key| PublicKey::from(key) == members[&replica].key),
        "{:?} lacks the key that the backup lists for replica {replica}. If the key was rotated, use \
         a backup from after that. Otherwise leave this replica stopped, restore and attest a \
         majority that has its keys, and then replace this one",
        config.signing_key
    );
    Ok(())
}

/// A majority of the backup's voters endorsed any later member set, and their hosts have a record of
/// it. So no majority is restored without learning of added replicas, which may still run the region.
fn check_listing(
    genesis: &Genesis,
    backup: &ExecutedBackup,
    clearance: &Clearance,
    RestoreOptions { config, accepts_rollback, .. }: RestoreOptions<'_>,
) -> Result<Option<ListingRecord>> {
    let (mut listing, own_sets) =
        (ListingRecord::load(config, genesis)?, backup.list_member_sets());
    let lost_sets: Vec<_> =
        listing.member_sets.extract_if(.., |it| !own_sets.contains(&it.set)).collect();
    let Some(last) = lost_sets.last() else { return Ok(None) };
    let mut urls = list_added_urls(lost_sets.iter().map(|it| &it.set));
    let checked_urls = list_added_urls(own_sets.iter());
    urls.retain(|index, url| checked_urls.get(index) != Some(url));
    let peer_addresses = list_added_peer_addresses(lost_sets.iter().map(|it| &it.set));
    require_stopped(&config.region, &urls, &peer_addresses, &clearance.stopped_replicas)?;
    ensure!(
        accepts_rollback || clearance.accepts_rollback,
        "this host has recorded member set {} of height {}, with replicas {:?}, which the backup \
         lacks. Start no replica: extend the backup from their disks, check it, and restore every \
         host again. To lose those blocks instead, pass --accept-rollback",
        last.set.number,
        last.set.height,
        last.set.members.keys()
    );
    listing.discarded_sets.extend(lost_sets.iter().map(|it| it.set.compute_hash()));
    Ok(Some(listing))
}
