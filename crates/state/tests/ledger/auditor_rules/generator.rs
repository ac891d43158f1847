//! Random commands over few names, whose values are at and around every limit.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::region::{A, B, create_id, create_transfer, get_euro};

const DAY_MS: u64 = 86_400_000;
const KEY_COUNT: u8 = 48;
const REGION_COUNT: u8 = 4;

static KEYS: std::sync::LazyLock<Vec<SigningKey>> = std::sync::LazyLock::new(|| {
    (0..KEY_COUNT).map(|byte| SigningKey::from_bytes(&[byte; 32])).collect()
});

/// Region `a` has 1 replica at version 1, and 8 at later ones, so that both limits of voters are near.
pub fn create_genesis(version: ProtocolVersion) -> Genesis {
    let replica_count = if version == ProtocolVersion::V1 { 1 } else { 8 };
    let regions = [("a", 1, replica_count), ("b", 2, 1), ("c", 3, 1), ("d", 9, 1)].map(
        |(name, bank, count)| Region {
            name: name.to_owned(),
            banks: vec![BankId(bank)],
            replica_keys: KEYS[..count].iter().map(Into::into).collect(),
        },
    );
    let initial =
        InitialCredential { id: Hash([0; 32]), principal: Principal::Operator, expires_at_ms: 5 };
    match version {
        ProtocolVersion::V1 => Genesis::with_protocol_version(regions.into(), version).unwrap(),
        _ => Genesis::with_protocol_version(regions.into(), version)
            .unwrap()
            .with_credentials(vec![initial])
            .unwrap(),
    }
}

pub struct Generator(StdRng);

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn draw_below(&mut self, bound: u64) -> u64 {
        self.0.random_range(0..bound)
    }

    fn draw_from<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.0.random_range(0..values.len())].clone()
    }

    /// Returns `usual` in most draws, so that a value with many fields often has one fault at most.
    fn draw_mostly<T: Clone>(&mut self, usual: T, others: &[T]) -> T {
        if self.draw_below(6) == 0 { self.draw_from(others) } else { usual }
    }

    fn draw_option<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        (self.draw_below(3) > 0).then(|| draw(self))
    }

    fn draw_list<T>(&mut self, mut draw: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.draw_below(4)).map(|_| draw(self)).collect()
    }

    pub fn draw_sender(&mut self) -> CredentialId {
        let other = self.draw_credential();
        self.draw_mostly(CredentialId([0; 32]), &[other])
    }

    fn draw_credential(&mut self) -> CredentialId {
        CredentialId([self.draw_below(24) as u8; 32])
    }

    fn draw_principal(&mut self) -> Principal {
        self.draw_mostly(Principal::Operator, &[Principal::Treasury, Principal::Bank(BankId(1))])
    }

    fn draw_region(&mut self) -> RegionId {
        RegionId(self.draw_below(u64::from(REGION_COUNT) + 1) as u8)
    }

    fn draw_bank(&mut self) -> BankId {
        BankId(self.draw_from(&[0, 1, 1, 2, 2, 3, 4, 16_383, 16_384]))
    }

    fn draw_text(&mut self) -> String {
        let others = [String::new(), " \t\u{2003}".into(), "x".repeat(1024), "x".repeat(1025)];
        self.draw_mostly("text".into(), &others)
    }

    pub fn create_action(&mut self, membership: &Membership) -> AdminAction {
        match self.draw_below(25) {
            0 => AdminAction::SetLinkSettings(self.create_link_settings()),
            1 => AdminAction::LimitDrain {
                source: self.draw_option(Self::draw_region),
                transfers_per_second: self.draw_below(3) as u32,
                duration_ms: self.draw_from(&[0, 500, DAY_MS, DAY_MS + 1, u64::MAX]),
            },
            2 => AdminAction::ResumeDrain(self.draw_option(Self::draw_region)),
            3 | 4 => AdminAction::IssueCredential {
                credential: self.draw_credential(),
                record: IssuedCredential {
                    principal: self.draw_principal(),
                    holder: "x".repeat(self.draw_mostly(1, &[0, 140, 141])),
                    expires_at_ms: self.draw_below(3),
                },
                replaces: self.draw_option(Self::draw_credential),
            },
            5 => AdminAction::RevokeCredential(self.draw_credential()),
            6 | 7 => AdminAction::ChangeDirectory(self.draw_list(Self::create_directory_change)),
            8 => AdminAction::TransferLeadership(self.draw_option(Self::draw_replica)),
            9 => AdminAction::ActivateProtocolVersion(ProtocolVersion(self.draw_below(5) as u8)),
            10 => self.draw_from(&[AdminAction::ResetTime, AdminAction::ResumeLocalWrites]),
            11 => AdminAction::RecordInitialCredentials(self.draw_list(|this| InitialCredential {
                id: Hash(this.draw_credential().0),
                principal: this.draw_principal(),
                expires_at_ms: this.draw_below(3),
            })),
            12 => AdminAction::SetLimits(LimitChange {
                bank: self.draw_option(Self::draw_bank),
                values: self.draw_list(Self::create_limit_value),
            }),
            13 => AdminAction::SetDetour {
                peer: self.draw_option(Self::draw_region),
                is_allowed: self.0.random(),
            },
            14 => {
                AdminAction::SetSuspension { bank: self.draw_bank(), is_suspended: self.0.random() }
            }
            15 => {
                let base = TreeHead { size: self.draw_below(4), root: Hash::default() };
                AdminAction::ApproveReadmission(self.create_readmission_request(base))
            }
            16 => AdminAction::ClearShortfalls {
                transfers: self.draw_list(|this| this.create_shortfall().transfer.get_key()),
                justification: self.draw_text(),
            },
            17 => {
                let (destination, justification) = (self.draw_region(), self.draw_text());
                let ending = self.draw_from(&[HoldEnding::Refund, HoldEnding::Release]);
                AdminAction::DecideHolds(ChannelVerdict {
                    destination,
                    ending,
                    exceptions: Vec::new(),
                    justification,
                })
            }
            18 => AdminAction::SetRecoveryQuorum(
                self.draw_option(|this| this.draw_from(&[0, 5, 6, 9, 10])),
            ),
            19 => AdminAction::DeclareLoss {
                region: self.draw_region(),
                justification: self.draw_text(),
            },
            _ => AdminAction::ChangeMembers(self.create_member_change(membership)),
        }
    }

    fn create_link_settings(&mut self) -> LinkSettings {
        let values = [0, 1, 99, 100, 400, 500, 501, 1000, 1001, 1999, 2000, DAY_MS, DAY_MS + 1];
        let mut draw = |default| self.draw_mostly(default, &values);
        LinkSettings {
            silence_timeout_ms: draw(3000),
            enter_rtt_ms: draw(500),
            rtt_window_ms: draw(5000),
            leave_rtt_ms: draw(1),
            hold_down_ms: draw(2000),
            hold_down_factor: draw(4),
            max_hold_down_ms: draw(DAY_MS),
            relapse_decay_ms: draw(60_000),
            flush_age_ms: draw(30_000),
            max_buffered_count: draw(u64::MAX),
        }
    }

    fn create_limit_value(&mut self) -> (Limit, Option<u64>) {
        let limits = [&Limit::ADJUSTABLE[..], &[Limit::DiskSpace, Limit::Memory]].concat();
        let values = [0, 9999, 10_000, 1_000_000_000_000, 1_000_000_000_001];
        (self.draw_from(&limits), self.draw_option(|this| this.draw_from(&values)))
    }

    fn create_directory_change(&mut self) -> DirectoryChange {
        let (bank, home_region) = (self.draw_bank(), self.draw_region());
        let identifier = self.draw_from(&["AAAASGSG", "AAAASGSG001", "USABA:1"]).parse().unwrap();
        let account =
            AccountId::new(home_region, bank.min(BankId::MAX), self.draw_below(3)).unwrap();
        self.draw_from(&[
            DirectoryChange::AddBank { bank, home_region },
            DirectoryChange::AddIdentifier(bank, BankIdentifier::clone(&identifier)),
            DirectoryChange::RemoveIdentifier(bank, identifier),
            DirectoryChange::SetSettlementAccount(account, get_euro()),
            DirectoryChange::RemoveSettlementAccount(bank, get_euro()),
            DirectoryChange::SetDebitScope(bank, DebitScope::Home),
            DirectoryChange::SetDebitScope(bank, DebitScope::Any),
        ])
    }

    fn draw_replica(&mut self) -> u8 {
        self.draw_below(12) as u8
    }

    fn create_member_change(&mut self, membership: &Membership) -> MemberChange {
        let next_index = membership.history.get_next_index(A) as u8;
        let (other, last_index) = (self.draw_replica(), next_index - 1);
        match self.draw_below(6) {
            0 | 1 => {
                let replica = self.draw_mostly(next_index, &[last_index, next_index + 1]);
                MemberChange::AddLearner(self.enroll_key(membership, replica))
            }
            2 | 3 => MemberChange::Promote(self.draw_mostly(last_index, &[other])),
            4 => MemberChange::Remove(other),
            _ => MemberChange::RotateKey(self.enroll_key(membership, other)),
        }
    }

    fn enroll_key(&mut self, membership: &Membership, replica: u8) -> Box<Enrollment> {
        let ledger = self.draw_mostly(membership.history.ledger(), &[Hash::default()]);
        let signer = Signer {
            ledger,
            region: self.draw_mostly(A, &[A, B]),
            replica,
            key: self.draw_from(&KEYS),
        };
        let addresses = ["[::1]:1", "0.0.0.0:1", "[::]:1", "10.0.0.1:0", "host:1"];
        let [longest, too_long] =
            [248, 249].map(|length| format!("https://{}", "x".repeat(length)));
        let urls =
            ["http://host", "https://a b", "https://\u{e9}", "https://", &longest, &too_long];
        let endpoints = Endpoints {
            peer_address: self.draw_mostly("10.0.0.1:1", &addresses).into(),
            wan_address: self.draw_mostly("10.0.0.1:2", &addresses).into(),
            api_url: self.draw_mostly("https://host", &urls).into(),
        };
        Box::new(Enrollment::new(&signer, self.draw_mostly(Some(endpoints), &[None])))
    }

    /// Endorses the pending set, a successor that no command derived, or a recorded set again.
    pub fn endorse_set(&mut self, membership: &Membership) -> Arc<EndorsedMemberSet> {
        let (region, ledger) = (self.draw_mostly(A, &[B]), membership.history.ledger());
        let latest = membership.history.get_latest(region);
        let (number, previous) = (latest.number + 1, latest.compute_link());
        let successor = MemberSet { number, previous, height: latest.height + 1, ..latest.clone() };
        let pending = membership.pending.clone().filter(|_| region == A);
        let set =
            self.draw_mostly(pending.unwrap_or(successor.clone()), &[successor, latest.clone()]);
        let sign_set = |replica| {
            let key = KEYS.iter().find(|&key| latest.get_voter_key(replica) == Some(key.into()));
            Signer { ledger, region, replica, key: key.unwrap().clone() }.sign(set.compute_hash())
        };
        let signer_count = latest.get_majority() - self.draw_mostly(0, &[1]);
        let signatures = latest.list_voters().take(signer_count).map(sign_set).collect();
        Arc::new(EndorsedMemberSet { set, signatures })
    }

    fn create_readmission_request(&mut self, base: TreeHead) -> ReadmissionRequest {
        let (region, epoch) = (self.draw_region(), self.draw_below(8) as u32);
        ReadmissionRequest { region, epoch, base, attestation: self.draw_text() }
    }

    fn create_shortfall(&mut self) -> Shortfall {
        let transfer = Transfer {
            id: TransferId([self.draw_below(4) as u8; 16]),
            currency: self.draw_from(&["EUR", "USD"]).parse().unwrap(),
            ..create_transfer(create_id(A, 0), create_id(B, 0), 9)
        };
        Shortfall { transfer, amount: Amount::new(1 + self.draw_below(9)).unwrap() }
    }

    /// `blocks` is the tree of the region's headers.
    pub fn create_rebuild_step(&mut self, blocks: TreeHead) -> RebuildStep {
        match self.draw_below(12) {
            0..3 => {
                let base =
                    self.draw_mostly(blocks, &[TreeHead { size: blocks.size + 1, ..blocks }]);
                RebuildStep::Begin(self.create_readmission_request(base), self.draw_credential())
            }
            3 => RebuildStep::DictateOutcomes(OutcomeBatch {
                first_sequence: 0,
                count: self.draw_from(&[0, 2, 256, 257]),
                refusals: self.draw_list(|this| Refusal {
                    offset: this.draw_below(3) as u32,
                    reason: Reason::AccountClosed,
                }),
            }),
            4 => RebuildStep::CloseChannelBatch(self.draw_region(), Stream::Holds),
            5 => RebuildStep::DecideHolds(HoldDecision {
                source: self.draw_region(),
                sequences: 0..self.draw_below(3),
                verdict: HoldVerdict::Refund,
                justification: self.draw_text(),
            }),
            6 => RebuildStep::RecordReceipt(Vec::new()),
            7 => RebuildStep::RecordShortfalls(self.draw_list(Self::create_shortfall)),
            8 => RebuildStep::RecordLostWrites(Vec::new()),
            9 => RebuildStep::AbandonHolds(self.draw_region(), self.draw_below(3)),
            10 => RebuildStep::ResetTime,
            _ => RebuildStep::Complete(vec![0; self.draw_mostly(REGION_COUNT.into(), &[3, 5])]),
        }
    }

    /// Its heads are variations of `template`.
    pub fn create_adoption(&mut self, template: Arc<CertifiedHead>) -> Adoption {
        let base = TreeHead { size: self.draw_below(4), root: Hash::default() };
        let ReadmissionRequest { region, epoch, .. } = self.create_readmission_request(base);
        let start = EpochStart { region, epoch, base, start_height: self.draw_mostly(0, &[1]) };
        let approvers = (1..REGION_COUNT).map(RegionId).filter(|&other| other != region);
        let create_head = |approver| {
            let mut certified = CertifiedHead::clone(&template);
            let epochs = vec![self.draw_mostly(start, &[EpochStart { epoch: 9, ..start }])];
            let other = self.draw_region();
            certified.head.region = self.draw_mostly(approver, &[other]);
            certified.head.readmissions = Some(
                ReadmissionSummary {
                    epochs,
                    shortfalls: Default::default(),
                    abandoned_counts: [].into(),
                }
                .into(),
            );
            Arc::new(certified)
        };
        let mut heads = Vec::from_iter(approvers.map(create_head));
        heads.truncate(self.draw_mostly(2, &[0, 1]));
        Adoption { start, heads }
    }

    /// The proposal has variations of `template`, at any index of its cut.
    pub fn create_global_entry(&mut self, template: Arc<CertifiedHead>) -> GlobalEntry {
        let create_head = |this: &mut Self| {
            let mut certified = CertifiedHead::clone(&template);
            (certified.head.region, certified.head.blocks.size) =
                (this.draw_region(), this.draw_below(6));
            certified.head.time_ms = this.draw_below(100);
            Arc::new(certified)
        };
        let proposal = self.draw_option(|this| CheckpointProposal {
            time_ms: this.draw_below(100),
            cut: Cut(this.draw_list(|this| this.draw_option(create_head))),
        });
        GlobalEntry { term: self.draw_below(3), proposal }
    }

    /// Returns a local return of 2 minor units.
    pub fn create_return(&mut self) -> Transfer {
        let payment = self.draw_option(|this| PaymentDetails {
            origin: None,
            summary: None,
            payment_type: PaymentType::Customer,
            end_to_end_id: "E".into(),
            instruction_id: None,
            transaction_id: None,
            uetr: None,
            digest: [0; 8],
            rejection_code: this.draw_option(|_| "AM09".into()),
        });
        let details = ReturnDetails {
            original_id: TransferId([1; 16]),
            original_position: Position { height: 1, index: 0 },
            number: 1,
            returnable_amount: self.draw_below(4),
            content: ReturnContent {
                return_id: "R".into(),
                reason_code: None,
                text: None,
                payment,
                is_flagged: false,
            },
        };
        let reference = Some(Reference::Return(details.into()).into());
        Transfer { reference, ..create_transfer(create_id(A, 0), create_id(A, 1), 2) }
    }
}
