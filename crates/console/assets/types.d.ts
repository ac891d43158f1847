// The fields that the page reads from the console's data routes.

export type Tone = "good" | "active" | "warning" | "critical" | "neutral";

export interface State {
  ledger: string;
  /** The console's clock, from which every age is computed. */
  now: string;
  credential: string;
  overview: Overview;
  history: Record<string, Point[]>;
  checkpoints: Checkpoint[];
  checkpoint_fault: Notice | null;
  checkpoint_refusal: string | null;
}

export interface Overview {
  time: string;
  notices: Notice[];
  unchecked: string[];
  summaries: Record<string, RegionSummary>;
  links: Link[];
  unknown_links: { source: string; destination: string }[];
  regions: Record<string, Replica[]>;
}

export interface Notice {
  severity: "critical" | "warning";
  alert: string;
  text: string;
}

export interface Observed {
  observed_at: string | null;
  is_stale: boolean;
}

export interface RegionSummary extends Observed {
  quorum: "present" | "lost" | "unknown" | "unreachable";
  down_count: number;
  unlisted_members: number[];
  leader: number | null;
  ready_count: number;
  replica_count: number;
  quorum_margin: number | null;
  height: number | null;
  checkpoint_age_ms: number | null;
  min_headroom_bytes: number | null;
}

export type Replica = { url: string; index: number | null; is_member: boolean } & (
  | { error: string; last_known?: { time: string; status: Status } }
  | Status
);

export interface Status {
  role: "leader" | "follower";
  term: number;
  height: number;
  waiting_for: string | null;
  storage: { available_bytes: number };
}

export interface Link extends Observed {
  blocked_reason: string | null;
  are_amounts_withheld: boolean;
  source: string;
  destination: string;
  path: "up" | "down" | "unknown";
  mode: "connected" | "autonomous" | "reconciling";
  route: "direct" | "detour" | "none" | null;
  via: string | null;
  rtt_ms: number | null;
  detour_rtt_ms: number | null;
  buffered_count: number;
  buffered_amounts: Record<string, string>;
  oldest_held_age_ms: number | null;
  drain: { transfers_per_second: number; remaining_seconds: number | null } | null;
}

export interface Point {
  time_ms: number;
  buffered_count: number | null;
  local_p99_ms: number | null;
}

export interface Checkpoint {
  number: number;
  root: string;
  time: string;
  heads: Record<string, { height: number; time: string }>;
  totals: Record<string, Totals>;
  are_totals_withheld: boolean;
}

export type Totals = Record<"issued" | "redeemed" | "available" | "in_flight", string>;

export interface LookupResult {
  matches: { transfer: Transfer; proof: Verdict }[];
  other_bank_count: number;
  searched_regions: string[];
  errors: string[];
}

export interface Transfer {
  id: string;
  debit_account: string;
  credit_account: string;
  amount: string;
  currency: string;
  reference?: string;
  status: "settled" | "held" | "refunded" | "rejected";
  reason?: string;
  position: Position;
  time?: string;
}

export interface Position {
  region: string;
  height: number;
  index: number;
}

export type Verdict = Verified | { verdict: "unavailable" | "invalid"; cause: string };

export interface Verified {
  verdict: "verified";
  proven: {
    checkpoint: number;
    root: string;
    status: string;
    steps: { kind: string; region: string; height?: number; index?: number }[];
    unavailable_regions: string[];
    may_be_cancelled?: boolean;
  };
  root_sources: string[];
  document: unknown;
}
