//! Compares a cleared backup with what one host of its region still has.
//!
//! The other regions know nothing of what followed the last head that reached them, which in an
//! outage can be hours of transfers, and changes of members.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use zledger_config::{ListingRecord, ServerConfig, load_signing_keys};
use zledger_types::encoding::Format;
use zledger_types::{Genesis, PublicKey};

use crate::overlay::OverlayDisk;
use crate::stopped::{list_added_peer_addresses, list_added_urls, require_stopped};
use crate::surviving_log::SurvivingLog;
use crate::verify::ExecutedBackup;
use crate::{Archive, Clearance, RestoreOptions};

/// What the host has beyond the backup, and the operator has agreed to lose.
#[derive(Default)]
pub(crate) struct AcceptedLoss {
    /// The canonical paths of the logs with such blocks.
    pub directories: Vec<PathBuf>,
    /// The host's record without the lost member sets, if it has any.
    pub listing: Option<ListingRecord>,
}

/// Fails unless the host, whose data directory is `disk`, may start the region from `archive`.
pub(crate) fn check_host(
    archive: &Archive,
    genesis: &Genesis,
    backup: &ExecutedBackup,
    clearance: &Clearance,
    disk: Arc<OverlayDisk>,
    options: RestoreOptions<'_>,
) -> Result<AcceptedLoss> {
    let directories = check_logs(archive, clearance, disk, options)?;
    require_listed_key(backup, options.config)?;
    Ok(AcceptedLoss { directories, listing: check_listing(genesis, backup, clearance, options)? })
}

fn check_logs(
    archive: &Archive,
    clearance: &Clearance,
    disk: Arc<OverlayDisk>,
    options: RestoreOptions<'_>,
) -> Result<Vec<PathBuf>> {
    let restore_term =
        clearance.create_entries(archive)?.last().expect("a restore has an entry").term;
    // The check's consent does not extend to blocks that the region wrote after it.
    let is_older_than_check = |log: &SurvivingLog| -> Result<bool> {
        Ok(!log.follows_restore(restore_term)
            && log.find_last_time_ms()? <= clearance.get_check_time_ms())
    };
    let (mut directories, mut messages) = (Vec::new(), Vec::new());
    for log in SurvivingLog::scan_host(disk, &options.config.data_directory)? {
        let Some(difference) = log.find_difference(archive)? else { continue };
        if options.accepts_rollback || (clearance.accepts_rollback && is_older_than_check(&log)?) {
            directories.push(log.directory);
        } else {
            messages.push(log.describe_difference(difference, archive));
        }
    }
    ensure!(
        messages.is_empty(),
        "{}\nStart no replica. After any change of the backup, check it and restore every host \
         again. To lose this host's blocks instead, pass --accept-rollback",
        messages.join("\n")
    );
    // A directory has several logs if a repair has retained one.
    directories.dedup();
    Ok(directories)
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
