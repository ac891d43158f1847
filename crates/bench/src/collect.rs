//! Completes a region's record after the steps: unknown outcomes, final state and proofs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use zledger_client::{Client, api};

use crate::accounts::{Account, AccountLayout};
use crate::check::ViolationKind;
use crate::documents::{build_account_id, convert_account, convert_checkpoint};
use crate::evidence::ProofSample;
use crate::history::{Balance, Checkpoint, ChunkedList, RegionHistory, Transfer, TransferRecord};
use crate::parallel::run_jobs;
use crate::progress::Stage;
use crate::session::{Recording, Session};

const CONCURRENT_REQUESTS: usize = 8;
const LOOKUP_SIZE: usize = 4096;
/// Final proofs per region for each combination of status and locality.
const PROOFS_PER_CLASS: usize = 12;

/// Resends every transfer whose first submission got no answer.
pub async fn resend_unknown_transfers(
    session: &Arc<Session>,
    history: &RegionHistory,
) -> Result<()> {
    let unknown = history.iter_transfers().filter(|record| record.acknowledged.is_none());
    let mut by_bank = vec![Vec::new(); session.banks.len()];
    for record in unknown {
        by_bank[session.context.layout.get_bank_index(record.transfer.debit)].push(record.transfer);
    }
    let jobs = by_bank.iter().flat_map(|transfers| transfers.chunks(LOOKUP_SIZE)).map(|batch| {
        let (session, batch) = (session.clone(), batch.to_vec());
        async move { session.resend_transfers(&batch).await }
    });
    run_jobs(CONCURRENT_REQUESTS, jobs).await.map(drop).context("cannot resolve unknown outcomes")
}

/// Sets the final outcome of every transfer in `records`, in a list of unspecified order.
pub async fn lookup_final_outcomes(
    session: &Arc<Session>,
    records: &mut ChunkedList<TransferRecord>,
    stage: &Stage,
) -> Result<()> {
    let jobs = records.take_chunks().into_iter().map(|mut chunk| {
        let (session, stage) = (session.clone(), stage.clone());
        async move {
            let result = lookup_chunk(&session, &mut chunk, &stage).await;
            Ok((chunk, result))
        }
    });
    // The chunks return to the list after an error too, because the report still needs them.
    let mut first_error = Ok(());
    for (chunk, result) in run_jobs(CONCURRENT_REQUESTS, jobs).await? {
        records.push_chunk(chunk);
        first_error = first_error.and(result);
    }
    first_error.context("cannot look up the final outcomes")
}

async fn lookup_chunk(
    session: &Session,
    chunk: &mut [TransferRecord],
    stage: &Stage,
) -> Result<()> {
    let get_bank =
        |record: &TransferRecord| session.context.layout.get_bank_index(record.transfer.debit);
    // A stable sort keeps neighbours in the log together, which the replica reads in one piece.
    chunk.sort_by_cached_key(get_bank);
    for bank_records in chunk.chunk_by_mut(|first, second| get_bank(first) == get_bank(second)) {
        for records in bank_records.chunks_mut(LOOKUP_SIZE) {
            let transfers: Vec<Transfer> = records.iter().map(|record| record.transfer).collect();
            let outcomes = session.lookup_transfers(&transfers).await?;
            records
                .iter_mut()
                .zip(outcomes)
                .for_each(|(record, outcome)| record.final_outcome = outcome);
            stage.advance(records.len() as u64);
        }
    }
    Ok(())
}

/// Returns, in index order, the funded accounts of `region` that any transfer names.
pub fn list_touched_accounts(
    layout: &AccountLayout,
    recordings: &[Recording],
    region: usize,
) -> Vec<Account> {
    let mut is_touched = vec![false; layout.get_funded_range().len()];
    let records = recordings.iter().flat_map(|recording| recording.history.iter_transfers());
    let accounts = records.flat_map(|record| [record.transfer.debit, record.transfer.credit]);
    for account in accounts.filter(|account| account.get_region() == region) {
        if let Some(flag) = is_touched.get_mut(account.get_index() as usize) {
            *flag = true;
        }
    }
    let indexes = layout.get_funded_range().filter(|&index| is_touched[index as usize]);
    indexes.map(|index| Account::new(region, index)).collect()
}

pub async fn lookup_final_balances(
    session: &Arc<Session>,
    auditor: &Client,
    accounts: &[Account],
    stage: &Stage,
) -> Result<Vec<(Account, Option<Balance>)>> {
    let jobs = accounts.chunks(LOOKUP_SIZE).map(|accounts| {
        let (session, auditor, accounts, stage) =
            (session.clone(), auditor.clone(), accounts.to_vec(), stage.clone());
        async move {
            let layout = &session.context.layout;
            let ids: Vec<_> =
                accounts.iter().map(|&account| build_account_id(layout, account)).collect();
            let replies = auditor.lookup_accounts(&ids).await?;
            ensure!(
                replies.len() == ids.len(),
                "a lookup of {} ids has {} results",
                ids.len(),
                replies.len()
            );
            let convert = |account, reply: api::Account| {
                let balance = convert_account(layout, account, &reply);
                balance.map_err(|error| session.record_invalid_reply(&reply.id, error)).ok()
            };
            stage.advance(ids.len() as u64);
            let pairs = accounts.into_iter().zip(replies);
            Ok(Vec::from_iter(pairs.map(|(account, reply)| {
                (account, reply.and_then(|reply| convert(account, reply)))
            })))
        }
    });
    Ok(run_jobs(CONCURRENT_REQUESTS, jobs)
        .await
        .context("cannot look up the final balances")?
        .concat())
}

pub async fn fetch_checkpoints(
    session: &Arc<Session>,
    auditor: &Client,
    numbers: RangeInclusive<u64>,
) -> Result<Vec<Checkpoint>> {
    let jobs = numbers.map(|number| {
        let (session, auditor) = (session.clone(), auditor.clone());
        async move {
            let region = session.get_region_name();
            let reply = auditor.get_checkpoint(region, Some(number)).await;
            let reply =
                reply.with_context(|| format!("cannot read checkpoint {number} in {region}"))?;
            ensure!(
                reply.number == number,
                "{region} served checkpoint {} for {number}",
                reply.number
            );
            convert_checkpoint(&session.context.layout, &reply)
        }
    });
    let mut checkpoints = run_jobs(CONCURRENT_REQUESTS, jobs).await?;
    checkpoints.sort_unstable_by_key(|checkpoint| checkpoint.number);
    Ok(checkpoints)
}

/// Fetches proofs for a sample of each kind of ending. Ids are random, so the lowest are a sample.
pub async fn fetch_final_proofs(session: &Session, recording: &mut Recording) -> Result<()> {
    let mut classes = foldhash::HashMap::<_, BTreeMap<_, _>>::default();
    for record in recording.history.iter_transfers() {
        let (transfer, Some(outcome)) = (record.transfer, record.final_outcome) else { continue };
        let class = classes.entry((outcome.status, transfer.is_cross_region())).or_default();
        class.insert(transfer.id, (transfer, outcome));
        if class.len() > PROOFS_PER_CLASS {
            class.pop_last();
        }
    }
    let fetches = classes.into_values().flat_map(BTreeMap::into_values).map(
        |(transfer, outcome)| async move {
            anyhow::Ok((transfer, outcome, session.read_proof(transfer).await?))
        },
    );
    for (transfer, outcome, proof) in
        futures_util::future::try_join_all(fetches).await.context("cannot fetch a proof")?
    {
        match proof {
            Some(proof) => recording.evidence.proofs.push(ProofSample {
                transfer,
                outcome,
                proof,
                is_complete: true,
            }),
            None => recording.violations.add(
                ViolationKind::InvalidProof,
                format_args!("transfer {} has no proof", transfer.id),
            ),
        }
    }
    Ok(())
}
