//! Decides finality once, for the printed verdict, `is_final` and the exit code.

use anyhow::{Context, Result, anyhow, bail, ensure};
use zledger_client::api::Reconciliation;

use super::flows::prove_period_final;
use super::{Arguments, Reports, Verdict};

pub(super) struct Conclusion {
    /// The statement of finality with its proof, or else why it cannot be made.
    pub finality: Result<String, String>,
    pub exit_result: Result<()>,
}

pub(super) fn conclude(arguments: &Arguments, reports: &Reports, verdict: &Verdict) -> Conclusion {
    if let Err(error) = check_no_failure(reports, verdict) {
        return Conclusion { finality: Err(error.to_string()), exit_result: Err(error) };
    }
    let finality = decide_finality(reports, verdict, arguments.has_period());
    let finality = finality.map_err(|error| error.to_string());
    let exit_result = match &finality {
        Err(cause) if arguments.require_final => Err(anyhow!("the report is not final: {cause}")),
        Err(_) if !arguments.allow_provisional => (verdict.check_not_provisional())
            .context("the result is provisional, which only --allow-provisional accepts"),
        _ => Ok(()),
    };
    Conclusion { finality, exit_result }
}

fn check_no_failure(reports: &Reports, verdict: &Verdict) -> Result<()> {
    let failures = verdict.list_failures().join("\n  ");
    if reports.ledger.is_none() {
        let causes =
            [verdict.list_failures(), verdict.unread_sources.clone()].concat().join("\n  ");
        bail!("no region returned a reconciliation report:\n  {causes}");
    }
    ensure!(!verdict.has_fault(), "the ledger does not reconcile:\n  {failures}");
    ensure!(failures.is_empty(), "the check is incomplete:\n  {failures}");
    Ok(())
}

fn decide_finality(reports: &Reports, verdict: &Verdict, has_period: bool) -> Result<String> {
    let ledger = reports.ledger.as_ref().context("no region returned a reconciliation report")?;
    if !has_period {
        check_nothing_held([ledger].into_iter().chain(&reports.peer_ledgers))?;
    }
    let statement = match &reports.flows {
        Some(flows) => prove_period_final(flows).map_err(anyhow::Error::msg)?,
        // Replicas of release 0.3 report no flows, and cancel no hold.
        None => {
            ensure!(!has_period, "a region gave no report of its flows");
            let Reconciliation { checkpoint, root, .. } =
                (reports.peer_ledgers.iter()).fold(ledger, |newest, it| {
                    if it.checkpoint > newest.checkpoint { it } else { newest }
                });
            format!("Every transfer is final. Proof: checkpoint {checkpoint}, root {root}.")
        }
    };
    if let Some(region) = reports.unlisted_regions.first() {
        return Err(anyhow!("the cluster file has no URL of {region}"));
    }
    verdict.check_not_provisional()?;
    Ok(statement)
}

fn check_nothing_held<'a>(ledgers: impl Iterator<Item = &'a Reconciliation> + Clone) -> Result<()> {
    let open_count: u64 = ledgers.clone().flat_map(|it| &it.banks).map(|row| row.open.count).sum();
    ensure!(open_count == 0, "the count of open holds is {open_count}");
    for ledger in ledgers {
        for (region, source) in &ledger.sources {
            ensure!(source.is_covered, "checkpoint {} does not cover {region}", ledger.checkpoint);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use serde_json::json;
    use zledger_client::Error;

    use super::super::equations::tests::build_report;
    use super::super::flows::tests::build_flows;
    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        arguments: Arguments,
    }

    /// Which options exit with 0 although the evidence is not final.
    #[derive(Clone, Copy, PartialEq)]
    enum Severity {
        /// All but `--require-final`.
        Open,
        /// Only `--allow-provisional`.
        Provisional,
        /// None.
        Failure,
    }

    /// The edit of final evidence, and the cause that it gives without and with a period.
    type Case = (fn(&mut Reports, &mut Verdict), [Option<&'static str>; 2], Severity);

    fn build_settled_report(is_covered: bool) -> Reconciliation {
        let coverage = ("/sources/sg/is_covered", json!(is_covered));
        build_report(&[("/banks/0/open/count", json!(0)), coverage])
    }

    fn clear_flag(reports: &mut Reports, pointer: &str) {
        reports.flows = Some(build_flows(&[(pointer, json!(false))]));
    }

    fn list_cases() -> Vec<Case> {
        use Severity::{Failure, Open, Provisional};
        let (held, uncovered) = (Some("open holds is 2"), Some("does not cover sg"));
        let (open, one_side) = ([Some("open in sg to fra"); 2], [Some("only one side"); 2]);
        let no_flows = Some("no report of its flows");
        vec![
            (|_, _| {}, [None, None], Open),
            (|it, _| it.ledger = Some(build_report(&[])), [held, None], Open),
            (|it, _| it.peer_ledgers.push(build_report(&[])), [held, None], Open),
            (|it, _| it.ledger = Some(build_settled_report(false)), [uncovered, None], Open),
            (|it, _| it.peer_ledgers.push(build_settled_report(false)), [uncovered, None], Open),
            (|it, _| clear_flag(it, "/outgoing/0/is_final"), open, Open),
            (|it, _| clear_flag(it, "/incoming/0/is_final"), open, Open),
            (|it, _| clear_flag(it, "/is_covered"), [Some("does not cover the period"); 2], Open),
            (|it, _| it.flows.as_mut().unwrap().outgoing.clear(), one_side, Open),
            (|it, _| it.flows.as_mut().unwrap().incoming.clear(), one_side, Open),
            (|it, _| it.flows = None, [None, no_flows], Open),
            (
                |it, _| (it.flows, it.ledger) = (None, Some(build_report(&[]))),
                [held, no_flows],
                Open,
            ),
            (
                |it, _| (it.flows, it.peer_ledgers) = (None, vec![build_report(&[])]),
                [held, no_flows],
                Open,
            ),
            (|it, _| it.unlisted_regions = ["va".into()].into(), [Some("no URL of va"); 2], Open),
            (
                |_, it| it.unwitnessed_regions.push("sg".into()),
                [Some("state of sg"); 2],
                Provisional,
            ),
            (
                |_, it| it.unread_sources.push("va".into()),
                [Some("not checked: va"); 2],
                Provisional,
            ),
            (|_, it| it.violations.push("rollback".into()), [Some("rollback"); 2], Failure),
            (|_, it| it.undecided_holds.push("hold".into()), [Some("hold"); 2], Failure),
            (|_, it| it.alarms = ["ALARM".into()].into(), [Some("ALARM"); 2], Failure),
            (
                |_, it| it.unchecked_regions = [("va".into(), "timeout".into())].into(),
                [Some("va was not checked"); 2],
                Failure,
            ),
            (|it, _| it.ledger = None, [Some("no region returned"); 2], Failure),
        ]
    }

    fn check_case(options: &str, (edit, causes, severity): Case) {
        let arguments = Command::parse_from(options.split_whitespace()).arguments;
        let (ledger, flows) = (Some(build_settled_report(true)), Some(build_flows(&[])));
        let mut reports = Reports { ledger, flows, ..Reports::default() };
        let mut verdict = Verdict::default();
        edit(&mut reports, &mut verdict);
        let Conclusion { finality, exit_result } = conclude(&arguments, &reports, &verdict);
        let description = format!("{options}: {causes:?}, {finality:?}, {exit_result:?}");
        let Some(cause) = causes[usize::from(options.contains("2027"))] else {
            assert!(finality.is_ok_and(|it| it.contains("checkpoint 7, root ab")), "{description}");
            return assert!(exit_result.is_ok(), "{description}");
        };
        assert!(finality.is_err_and(|it| it.contains(cause)), "{description}");
        let is_accepted = match severity {
            Severity::Open => !options.contains("--require-final"),
            Severity::Provisional => options.contains("--allow-provisional"),
            Severity::Failure => false,
        };
        assert_eq!(exit_result.is_ok(), is_accepted, "{description}");
        assert!(
            exit_result.err().is_none_or(|it| format!("{it:#}").contains(cause)),
            "{description}"
        );
    }

    #[test]
    fn unreachable_region_is_no_violation_and_only_allow_provisional_accepts_it() {
        for (options, is_accepted) in
            [("", false), ("--allow-provisional --region va", false), ("--allow-provisional", true)]
        {
            let command = format!("reconcile {options}");
            let arguments = Command::parse_from(command.split_whitespace()).arguments;
            let (mut verdict, error) = (Verdict::default(), Error::Unavailable("timeout".into()));
            verdict.add_read_error(&arguments, "va", "report", &error);
            let reports =
                Reports { ledger: Some(build_settled_report(true)), ..Reports::default() };
            let Conclusion { finality, exit_result } = conclude(&arguments, &reports, &verdict);
            let cause = finality.unwrap_err();
            assert!(cause.contains("va") && !cause.contains("does not reconcile"), "{cause}");
            assert_eq!(exit_result.is_ok(), is_accepted, "{options}");
        }
    }

    #[test]
    fn verdict_and_exit_code_follow_the_evidence_for_every_combination_of_options() {
        let (from, to) = ("--from 2027-01-07T00:00:00Z", "--to 2027-01-08T00:00:00Z");
        for period in ["", from, to, &format!("{from} {to}")] {
            for scope in ["", "--region fra", "--bank 1", "--region fra --bank 1"] {
                for mode in ["", "--allow-provisional", "--require-final"] {
                    for case in list_cases() {
                        check_case(&format!("reconcile {period} {scope} {mode}"), case);
                    }
                }
            }
        }
    }
}
