//! `zledger backup follow` and `status`: a continuous backup, and its lag.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde_json::json;
use zledger_backup::{Archive, FollowEvent, Manifest, follow_region};
use zledger_config::{Access, load_trust_root, write_file};

use super::{Report, list_replicas};
use crate::client::{Options, run_to_completion};

const METRICS_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Returns only an error. Any signal may end the process, since every stored state is valid.
pub(super) fn run_follower(
    options: &Options,
    directory: &Path,
    region: &str,
    bytes_per_second: u64,
    metrics_file: Option<&Path>,
) -> Result<Report> {
    let session = options.open_session("operator")?;
    let replica_count = list_replicas(&session, region)?.len();
    let genesis = load_trust_root(&session.cluster.trust_root)?;
    let mut archive = Archive::open_for_append(directory, &genesis, region)?;
    let write_metrics = |manifest: &Manifest| {
        metrics_file.map_or(Ok(()), |path| {
            write_file(path, format_metrics(manifest).as_bytes(), Access::Public)
                .context("cannot write --metrics-file")
        })
    };
    write_metrics(archive.manifest())?;
    let (mut metrics_due_at, mut warning_due_at) = (Instant::now(), Instant::now());
    let mut is_announced = false;
    let report_event = |event: FollowEvent<'_>| {
        let now = Instant::now();
        match event {
            FollowEvent::Stored(manifest) => {
                if !std::mem::replace(&mut is_announced, true) {
                    eprintln!("following {region} from height {}", manifest.height);
                }
                if metrics_due_at <= now {
                    metrics_due_at = now + METRICS_INTERVAL;
                    write_metrics(manifest)?;
                }
            }
            FollowEvent::ReplicaFailed(index, error) if warning_due_at <= now => {
                (warning_due_at, is_announced) = (now + WARNING_INTERVAL, false);
                eprintln!("cannot read from {region}-{index}, trying the next replica: {error:#}");
            }
            FollowEvent::ReplicaFailed(..) => {}
        }
        Ok(())
    };
    let client = &session.client;
    let future = follow_region(&mut archive, client, replica_count, bytes_per_second, report_event);
    match run_to_completion(future)? {}
}

/// Fails if the backup's lag exceeds `max_lag_seconds`, or is unknown.
pub(super) fn describe_lag(directory: &Path, max_lag_seconds: u32) -> Result<Report> {
    let Manifest { region, height, complete_until, .. } = Manifest::load(directory)?;
    let prefix = format!("the backup of {region} ends at height {height}");
    let complete_until = complete_until
        .with_context(|| format!("{prefix}, and `zledger backup follow` has never caught up"))?;
    let lag_seconds = Timestamp::now().duration_since(complete_until).as_secs_f64();
    let text = format!(
        "{prefix}, and has every block committed before {complete_until:.3}: a lag of \
         {lag_seconds:.1} s"
    );
    // A time in the future means that a clock is wrong, which could hide any lag.
    ensure!(
        lag_seconds.abs() <= f64::from(max_lag_seconds),
        "{text}, which is beyond --max-lag {max_lag_seconds}"
    );
    let document = json!({
        "region": region,
        "height": height,
        "complete_until": complete_until,
        "lag_seconds": lag_seconds,
    });
    Ok((document, text))
}

fn format_metrics(Manifest { region, height, complete_until, .. }: &Manifest) -> String {
    let seconds = complete_until.map_or(0.0, |time| time.as_duration().as_secs_f64());
    let format_gauge = |name: &str, help: &str, value: String| {
        format!(
            "# HELP {name} {help}\n# TYPE {name} gauge\n{name}{{region=\"{region}\"}} {value}\n"
        )
    };
    format_gauge("zledger_backup_height", "The height of the last block.", height.to_string())
        + &format_gauge(
            "zledger_backup_complete_until_seconds",
            "The Unix time before which every committed block is stored, or 0.",
            format!("{seconds:.3}"),
        )
}
