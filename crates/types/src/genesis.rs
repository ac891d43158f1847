//! The trust root: the regions, banks, replica keys and client credentials with which a ledger starts.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize, Serializer};

use crate::encoding::{Format, Tag};
use crate::{
    AccountId, BankId, Credentials, EndorsedMemberSet, Hash, InitialCredential, MAX_REGION_COUNT,
    MAX_REPLICA_COUNT, MemberHistory, MemberSetError, ProtocolVersion, PublicKey, RegionId,
    ReplicaSignature, SignatureError,
};

const MAX_REGION_NAME_LENGTH: usize = 16;

/// A validated description of a ledger. Its hash identifies the ledger.
///
/// It also caches the later member sets that [`Self::add_member_set`] has verified against it, and
/// checks signatures with their keys. They are no part of its encoding or of its equality.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "GenesisDocument", try_from = "GenesisDocument")]
pub struct Genesis {
    id: Hash,
    version: ProtocolVersion,
    regions: Vec<Region>,
    credentials: Vec<InitialCredential>,
    banks: BTreeSet<BankId>,
    members: MemberCache,
}

/// Only grows. A clone grows independently.
#[derive(Debug)]
struct MemberCache(RwLock<Arc<MemberHistory>>);

impl Clone for MemberCache {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.0.read().clone()))
    }
}

impl PartialEq for MemberCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for MemberCache {}

/// One region of a ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    /// Up to 16 lower-case letters and digits, starting with a letter.
    pub name: String,
    /// The banks that are based here. A bank can hold accounts in every region.
    pub banks: Vec<BankId>,
    /// The key of each replica that the region starts with, by index.
    pub replica_keys: Vec<PublicKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisDocument {
    version: ProtocolVersion,
    regions: Vec<Region>,
    /// Present exactly from version 2 on, without the flag byte of an optional value.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "serialize_present"
    )]
    credentials: Option<Vec<InitialCredential>>,
}

fn serialize_present<S: Serializer>(
    credentials: &Option<Vec<InitialCredential>>,
    output: S,
) -> Result<S::Ok, S::Error> {
    credentials.as_deref().unwrap_or_default().serialize(output)
}

impl Format for GenesisDocument {
    const TAG: Tag = Tag::Genesis;

    fn get_version(&self) -> ProtocolVersion {
        self.version
    }
}

impl Genesis {
    /// Validates `regions`, for a ledger that starts at the latest protocol version.
    pub fn new(regions: Vec<Region>) -> Result<Self, GenesisError> {
        Self::with_protocol_version(regions, ProtocolVersion::LATEST)
    }

    /// Validates `regions`, for a ledger that starts at `version`.
    pub fn with_protocol_version(
        regions: Vec<Region>,
        version: ProtocolVersion,
    ) -> Result<Self, GenesisError> {
        let credentials = (version >= ProtocolVersion::V2).then(Vec::new);
        GenesisDocument { version, regions, credentials }.try_into()
    }

    /// Returns the trust root of another ledger, which lists `credentials` instead.
    pub fn with_credentials(
        self,
        credentials: Vec<InitialCredential>,
    ) -> Result<Self, GenesisError> {
        GenesisDocument { credentials: Some(credentials), ..self.into() }.try_into()
    }

    /// The client credentials that work without a record in the chain.
    pub fn credentials(&self) -> &[InitialCredential] {
        &self.credentials
    }

    /// The version at which every region starts.
    pub fn protocol_version(&self) -> ProtocolVersion {
        self.version
    }

    /// The ledger id, to which every signature and chain is bound.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// The regions, indexed by [`RegionId`].
    pub fn regions(&self) -> &[Region] {
        &self.regions
    }

    /// Iterates over the id of every region.
    pub fn region_ids(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.regions.len() as u8).map(RegionId)
    }

    /// Returns the name of `region`, which must exist.
    pub fn get_region_name(&self, region: RegionId) -> &str {
        &self.regions[region.index()].name
    }

    /// Returns the number of replicas with which `region`, which must exist, started.
    pub fn get_replica_count(&self, region: RegionId) -> u8 {
        self.regions[region.index()].replica_keys.len() as u8
    }

    /// Returns the region named `name`.
    pub fn find_region(&self, name: &str) -> Option<RegionId> {
        self.region_ids().find(|region| self.regions[region.index()].name == name)
    }

    /// Returns whether `bank` is a founding member. A [`Directory`](crate::Directory) has them all.
    pub fn has_bank(&self, bank: BankId) -> bool {
        self.banks.contains(&bank)
    }

    /// Parses `REGION:BANK:NUMBER` for a founding bank. Numbers have no sign or leading zero, so
    /// that one account has one spelling.
    pub fn parse_account_id(&self, text: &str) -> Result<AccountId, AccountIdError> {
        self.parse_account_id_with(text, |bank| self.has_bank(bank))
    }

    /// Like [`Self::parse_account_id`], for any bank for which `is_member` holds.
    pub fn parse_account_id_with(
        &self,
        text: &str,
        is_member: impl FnOnce(BankId) -> bool,
    ) -> Result<AccountId, AccountIdError> {
        let parse_number = |part: &str| {
            let is_canonical = part == "0" || part.starts_with(|first| matches!(first, '1'..='9'));
            part.parse::<u64>().ok().filter(|_| is_canonical).ok_or(AccountIdError::Malformed)
        };
        let (region, rest) = text.split_once(':').ok_or(AccountIdError::Malformed)?;
        let (bank, number) = rest.split_once(':').ok_or(AccountIdError::Malformed)?;
        let region = self.find_region(region).ok_or(AccountIdError::UnknownRegion)?;
        let bank = u16::try_from(parse_number(bank)?).ok().map(BankId);
        let bank = bank.filter(|&bank| is_member(bank)).ok_or(AccountIdError::UnknownBank)?;
        AccountId::new(region, bank, parse_number(number)?).ok_or(AccountIdError::Malformed)
    }

    /// Formats `id`, whose region must exist, as `REGION:BANK:NUMBER`.
    pub fn format_account_id(&self, id: AccountId) -> String {
        let (region, [mut bank, mut number]) =
            (&self.regions[id.region().index()].name, [itoa::Buffer::new(); 2]);
        [region, ":", bank.format(id.bank().0), ":", number.format(id.number())].concat()
    }

    /// Returns the member sets that are known so far.
    pub fn get_member_history(&self) -> Arc<MemberHistory> {
        self.members.0.read().clone()
    }

    /// Returns a copy that knows exactly the sets of `history`, which must be of this ledger.
    pub fn with_member_history(&self, history: MemberHistory) -> Self {
        Self { members: MemberCache(RwLock::new(history.into())), ..self.clone() }
    }

    /// See [`MemberHistory::insert`].
    pub fn add_member_set(
        &self,
        endorsed: &Arc<EndorsedMemberSet>,
    ) -> Result<bool, MemberSetError> {
        Arc::make_mut(&mut self.members.0.write()).insert(endorsed)
    }

    /// See [`MemberHistory::verify_signature`].
    pub fn verify_signature(
        &self,
        region: RegionId,
        height: u64,
        digest: Hash,
        signature: &ReplicaSignature,
    ) -> Result<(), SignatureError> {
        self.get_member_history().verify_signature(region, height, digest, signature)
    }
}

impl From<Genesis> for GenesisDocument {
    fn from(genesis: Genesis) -> Self {
        let Genesis { version, regions, credentials, .. } = genesis;
        Self {
            version,
            regions,
            credentials: (version >= ProtocolVersion::V2).then_some(credentials),
        }
    }
}

impl TryFrom<GenesisDocument> for Genesis {
    type Error = GenesisError;

    fn try_from(document: GenesisDocument) -> Result<Self, GenesisError> {
        if !document.version.is_supported() {
            return Err(GenesisError::Version(document.version));
        }
        if !(1..=MAX_REGION_COUNT).contains(&document.regions.len()) {
            return Err(GenesisError::RegionCount(document.regions.len()));
        }
        let (mut names, mut banks) = (BTreeSet::new(), BTreeSet::new());
        for region in &document.regions {
            if !is_region_name(&region.name) || !names.insert(&region.name) {
                return Err(GenesisError::RegionName(region.name.clone()));
            }
            if !(1..=MAX_REPLICA_COUNT).contains(&region.replica_keys.len()) {
                return Err(GenesisError::ReplicaCount(region.replica_keys.len()));
            }
            for &bank in &region.banks {
                if !bank.is_valid_member() || !banks.insert(bank) {
                    return Err(GenesisError::Bank(bank));
                }
            }
        }
        let credentials = document.credentials.clone().unwrap_or_default();
        if document.credentials.is_some() != (document.version >= ProtocolVersion::V2)
            || Credentials::default().add_initial(&credentials).is_err()
        {
            return Err(GenesisError::Credentials);
        }
        let id = document.compute_hash();
        let members = MemberCache(RwLock::new(MemberHistory::new(id, &document.regions).into()));
        Ok(Self {
            id,
            version: document.version,
            regions: document.regions,
            credentials,
            banks,
            members,
        })
    }
}

fn is_region_name(name: &str) -> bool {
    name.len() <= MAX_REGION_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit())
}

/// The reason why a ledger description is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum GenesisError {
    #[error("trust root version {0} is not supported; expected 1 to {latest}", latest = ProtocolVersion::LATEST)]
    Version(ProtocolVersion),
    #[error("the region count is {0}; expected 1 to {MAX_REGION_COUNT}")]
    RegionCount(usize),
    #[error("the replica count is {0}; expected 1 to {MAX_REPLICA_COUNT}")]
    ReplicaCount(usize),
    #[error(
        "region name {0:?} must be unique, start with a letter, and have at most \
         {MAX_REGION_NAME_LENGTH} lower-case letters and digits"
    )]
    RegionName(String),
    #[error("bank {0} must be unique and between 1 and {maximum}", maximum = BankId::MAX)]
    Bank(BankId),
    #[error("`credentials` must be present exactly from version 2 on, and give each id one role")]
    Credentials,
}

/// The reason why a string is not an account id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AccountIdError {
    #[error("expected REGION:BANK:NUMBER, where NUMBER has up to 14 digits and no leading zero")]
    Malformed,
    #[error("the ledger has no such region")]
    UnknownRegion,
    #[error("the ledger has no such bank")]
    UnknownBank,
}
