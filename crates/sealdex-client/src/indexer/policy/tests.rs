//! Simulates the policy under a steady stream of adds and deletes.

use super::*;

const DOCUMENT_WEIGHT: u64 = 76;
/// Ten seconds of 440 puts a second. Each seal also deletes as many random documents.
const SEAL_WEIGHT: u64 = 4400 * DOCUMENT_WEIGHT;

struct Simulation {
    runs: Vec<RunSummary>,
    /// For each run, its weight when it was built.
    stored_weights: BTreeMap<RunId, u64>,
    server_count: usize,
    written_weight: u64,
    ratios: MergeRatios,
}

impl Simulation {
    fn new(document_count: u64, chunk_count: u64, server_count: usize) -> Self {
        let mut simulation = Self {
            runs: Vec::new(),
            stored_weights: BTreeMap::new(),
            server_count,
            written_weight: 0,
            ratios: MergeRatios::EAGER,
        };
        let chunk_weight = document_count * DOCUMENT_WEIGHT / chunk_count;
        simulation.add_documents(chunk_weight);
        // An import's later chunks go straight to the leaves.
        for count in 2..=chunk_count {
            let depth = get_leaf_depth(count * chunk_weight, server_count);
            simulation.write_runs(&[(Shard::ROOT, chunk_weight)], depth);
        }
        simulation.run_merges();
        simulation
    }

    fn add_documents(&mut self, weight: u64) {
        let depth = choose_initial_depth(weight, sum_weights(&self.runs), self.server_count);
        self.write_runs(&[(Shard::ROOT, weight)], depth);
    }

    fn write_runs(&mut self, inputs: &[(Shard, u64)], depth: u8) {
        for shard in (0..1 << depth).map(|prefix| Shard { depth, prefix }) {
            let overlapping = inputs
                .iter()
                .filter(|(input, _)| input.contains_shard(shard) || shard.contains_shard(*input));
            let weight = overlapping
                .map(|(input, weight)| weight >> depth.saturating_sub(input.depth))
                .sum();
            assert!(
                weight <= MAX_LEAF_WEIGHT,
                "a segment of weight {weight} does not fit in memory"
            );
            if weight > 0 {
                let id = RunId((self.stored_weights.len() as u128).to_be_bytes());
                self.runs.push(RunSummary {
                    id,
                    shard,
                    weight,
                    needs_rewrite: false,
                    needs_compaction: false,
                });
                self.stored_weights.insert(id, weight);
                self.written_weight += weight;
            }
        }
    }

    fn run_merges(&mut self) {
        for _ in 0..10 {
            let plans = plan_merges(&self.runs, self.server_count, MAX_MERGE_WEIGHT, self.ratios);
            if plans.is_empty() {
                return;
            }
            plans.into_iter().for_each(|plan| self.run_merge(plan));
        }
        panic!("the merges do not converge");
    }

    fn run_merge(&mut self, plan: MergePlan) {
        let inputs = self.runs.extract_if(.., |run| plan.inputs.contains(&run.id));
        let inputs = Vec::from_iter(inputs.map(|run| (run.shard, run.weight)));
        self.write_runs(&inputs, plan.depth);
    }

    /// Returns the mean number of segments and the write amplification over `seal_count` seals.
    fn run_churn(&mut self, seal_count: u64) -> (f64, f64) {
        self.written_weight = 0;
        let mut segment_count = 0;
        let total_weight = sum_weights(&self.runs);
        for _ in 0..seal_count {
            for run in &mut self.runs {
                run.weight -= run.weight * SEAL_WEIGHT / total_weight;
                run.needs_rewrite = run.weight * 4 < self.stored_weights[&run.id] * 3;
            }
            self.add_documents(SEAL_WEIGHT);
            self.run_merges();
            segment_count += self.runs.len();
        }
        let amplification = self.written_weight as f64 / (seal_count * SEAL_WEIGHT) as f64;
        (segment_count as f64 / seal_count as f64, amplification)
    }
}

#[test]
fn a_day_of_churn_keeps_segments_and_write_amplification_bounded() {
    for (document_count, server_count, max_segments) in
        [(1_000_000, 5, 9.0), (50_000_000, 40, 80.0)]
    {
        let (segments, amplification) =
            Simulation::new(document_count, 1, server_count).run_churn(8640);
        println!(
            "{document_count} documents: {segments:.1} segments, amplification {amplification:.1}"
        );
        assert!(segments < max_segments && amplification < 40.0);
    }
}

#[test]
fn lazy_ratios_save_a_quarter_of_the_writes_and_the_eager_ones_catch_up() {
    for (document_count, server_count) in [(2_000_000, 1), (50_000_000, 40)] {
        let [mut eager, mut lazy] = [MergeRatios::EAGER, MergeRatios::LAZY].map(|ratios| {
            Simulation { ratios, ..Simulation::new(document_count, 1, server_count) }
        });
        let results = [eager.run_churn(8640), lazy.run_churn(8640)];
        let [(eager_segments, eager_writes), (lazy_segments, lazy_writes)] = results;
        println!("{document_count} documents: segments and amplification {results:.1?}");
        assert!(lazy_writes < eager_writes * 0.75 && lazy_segments < eager_segments * 2.2);
        lazy.ratios = MergeRatios::EAGER;
        lazy.run_merges();
        assert!((lazy.runs.len() as f64) < eager_segments * 1.5);
    }
}

#[test]
fn chunked_import_ends_with_one_run_for_each_leaf() {
    let simulation = Simulation::new(50_000_000, 40, 40);
    assert_eq!(simulation.runs.len(), 64);
    assert!(simulation.written_weight < 3 * sum_weights(&simulation.runs));
}

#[test]
fn runs_follow_the_server_count() {
    let mut simulation = Simulation::new(100_000, 1, 3);
    for (server_count, run_count) in [(3, 1), (40, 16), (5, 4)] {
        simulation.server_count = server_count;
        simulation.run_merges();
        assert_eq!(simulation.runs.len(), run_count);
    }
}

#[test]
fn largest_merges_keep_up_one_by_one() {
    let mut simulation = Simulation::new(50_000_000, 1, 40);
    let total_weight = sum_weights(&simulation.runs);
    let mut max_waiting_count = 0;
    let mut segment_count = 0;
    for seal_index in 0..8640 {
        simulation
            .runs
            .iter_mut()
            .for_each(|run| run.weight -= run.weight * SEAL_WEIGHT / total_weight);
        simulation.add_documents(SEAL_WEIGHT);
        let mut plans = plan_merges(&simulation.runs, 40, MAX_MERGE_WEIGHT, MergeRatios::EAGER);
        max_waiting_count =
            max_waiting_count.max(plans.iter().filter(|plan| plan.is_paced).count());
        // A merge of a whole leaf takes four seal intervals.
        pace_merges(&mut plans, |_| seal_index % 4 != 0);
        assert!(plans.iter().filter(|plan| plan.weight > total_weight / 70).count() <= 1);
        plans.into_iter().for_each(|plan| simulation.run_merge(plan));
        segment_count += simulation.runs.len();
    }
    println!("{max_waiting_count} merges wait at most; {} segments", segment_count as f64 / 8640.0);
    assert!((1..=24).contains(&max_waiting_count), "{max_waiting_count} merges wait at once");
    assert!(segment_count < 80 * 8640);
}

fn create_run(shard: Shard, weight: u64, is_due_for_compaction: bool) -> RunSummary {
    let (needs_rewrite, needs_compaction) = (is_due_for_compaction, is_due_for_compaction);
    RunSummary { id: RunId::generate(), shard, weight, needs_rewrite, needs_compaction }
}

#[test]
fn compaction_rewrites_an_old_run_whatever_newer_runs_are_due() {
    let leaf_depth = get_leaf_depth(4 * MAX_MERGE_WEIGHT, 9);
    let leaves = (0..1 << leaf_depth).map(|prefix| Shard { depth: leaf_depth, prefix });
    let below_split =
        leaves.map(|leaf| create_run(leaf, (4 * MAX_MERGE_WEIGHT) >> leaf_depth, true));
    let new_root = create_run(Shard::ROOT, MAX_MERGE_WEIGHT / 2, false);
    let beside_new_run = create_run(Shard::ROOT, MAX_MERGE_WEIGHT, true);
    for mut runs in [Vec::from_iter(below_split), vec![beside_new_run]] {
        let old_run = runs[0].id;
        runs.push(new_root);
        assert!(
            plan_merges(&runs, 9, MAX_MERGE_WEIGHT, MergeRatios::EAGER)
                .iter()
                .any(|plan| plan.inputs.contains(&old_run))
        );
    }
}

#[test]
fn runs_move_up_only_while_their_merge_fits_the_memory() {
    let runs = (0..8).map(|prefix| create_run(Shard { depth: 3, prefix }, 5_000_000, false));
    let runs = Vec::from_iter(runs);
    let list_depths = |max_build_weight| {
        Vec::from_iter(
            plan_merges(&runs, 3, max_build_weight, MergeRatios::EAGER)
                .iter()
                .map(|plan| plan.depth),
        )
    };
    assert_eq!(list_depths(MAX_MERGE_WEIGHT), [0]);
    assert_eq!(list_depths(32_000_000), [1, 1]);
    assert_eq!(list_depths(8_000_000), [0; 0]);
}

#[test]
fn overdue_run_does_not_wait_for_a_split_above_it() {
    let depth = get_leaf_depth(4 * MAX_MERGE_WEIGHT, 9);
    let create_leaf =
        |prefix| create_run(Shard { depth, prefix }, (4 * MAX_MERGE_WEIGHT) >> depth, false);
    let mut runs = Vec::from_iter((0..1 << depth).map(create_leaf));
    runs[0].needs_rewrite = true;
    runs.push(create_run(Shard::ROOT, MAX_MERGE_WEIGHT / 2, false));
    let plans = plan_merges(&runs, 9, MAX_MERGE_WEIGHT, MergeRatios::EAGER);
    let plans = Vec::from_iter(plans.into_iter().map(|plan| (plan.inputs, plan.is_purge)));
    let split = (vec![runs.last().unwrap().id], false);
    assert_eq!(plans, [split, (vec![runs[0].id], true)]);
}
