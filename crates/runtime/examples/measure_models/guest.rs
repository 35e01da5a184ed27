//! A tree ensemble and a dense network over 5 MB of constants, compiled natively and as a guest.

const TREE_COUNT: usize = 1000;
const NODES_PER_TREE: usize = 512;
const FEATURE_COUNT: usize = 256;
const HIDDEN_COUNT: usize = 512;

#[derive(Clone, Copy)]
struct Node {
    feature: u32,
    threshold: f32,
}

#[repr(C, align(64))]
pub struct Model {
    trees: [[Node; NODES_PER_TREE]; TREE_COUNT],
    hidden_weights: [[f32; FEATURE_COUNT]; HIDDEN_COUNT],
    output_weights: [[f32; HIDDEN_COUNT]; FEATURE_COUNT],
}

/// Returns a number from 0 to 1.
const fn draw_fraction(random: &mut u64) -> f32 {
    *random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
    (*random >> 40) as u32 as f32 / 16777216.0
}

pub const fn generate_model() -> Model {
    let mut model = Model {
        trees: [[Node { feature: 0, threshold: 0.0 }; _]; _],
        hidden_weights: [[0.0; _]; _],
        output_weights: [[0.0; _]; _],
    };
    let (mut random, mut index) = (1, 0);
    while index < TREE_COUNT * NODES_PER_TREE {
        let threshold = draw_fraction(&mut random);
        model.trees[index / NODES_PER_TREE][index % NODES_PER_TREE] =
            Node { feature: (random >> 32) as u8 as u32, threshold };
        if index < FEATURE_COUNT * HIDDEN_COUNT {
            model.hidden_weights[index / FEATURE_COUNT][index % FEATURE_COUNT] = threshold - 0.5;
            model.output_weights[index / HIDDEN_COUNT][index % HIDDEN_COUNT] = 0.5 - threshold;
        }
        index += 1;
    }
    model
}

fn score_tree(tree: &[Node; NODES_PER_TREE], features: &[f32; FEATURE_COUNT]) -> f32 {
    let mut index = 1;
    for _ in 0..8 {
        let Node { feature, threshold } = tree[index % NODES_PER_TREE];
        index = 2 * index + usize::from(features[feature as usize % FEATURE_COUNT] > threshold);
    }
    tree[index % NODES_PER_TREE].threshold
}

/// Each output is a dot product with `LANES` independent accumulators.
fn apply_layer<const IN: usize, const OUT: usize, const LANES: usize>(
    input: &[f32; IN],
    rows: &[[f32; IN]; OUT],
) -> [f32; OUT] {
    core::array::from_fn(|row| {
        let mut sums = [0.0; LANES];
        let weights = rows[row].as_chunks::<LANES>().0;
        for (weights, values) in weights.iter().zip(input.as_chunks::<LANES>().0) {
            for lane in 0..LANES {
                sums[lane] += weights[lane] * values[lane];
            }
        }
        let sum: f32 = sums.iter().sum();
        if sum > 0.0 { sum } else { 0.0 }
    })
}

fn score_network<const LANES: usize>(model: &Model, features: &[f32; FEATURE_COUNT]) -> f32 {
    let hidden = apply_layer::<_, _, LANES>(features, &model.hidden_weights);
    apply_layer::<_, _, LANES>(&hidden, &model.output_weights).iter().sum()
}

pub fn compute_score(model: &Model, case: u32, seed: u64) -> f32 {
    let (model, mut random) = (core::hint::black_box(model), seed.wrapping_mul(0x9e3779b97f4a7c15));
    let features = core::array::from_fn(|_| draw_fraction(&mut random));
    match case {
        0 => model.trees.iter().map(|tree| score_tree(tree, &features)).sum(),
        1 => score_network::<1>(model, &features),
        _ => score_network::<16>(model, &features),
    }
}

#[cfg(target_arch = "wasm32")]
mod guest {
    #[allow(long_running_const_eval)]
    static MODEL: super::Model = super::generate_model();

    #[link(wasm_import_module = "tailfold")]
    unsafe extern "C" {
        fn emit(pointer: *const u8, length: usize);
    }

    /// The input's length selects the case.
    #[unsafe(no_mangle)]
    extern "C" fn apply(length: u32, offset: u64, _timestamp_us: i64) {
        let score = super::compute_score(&MODEL, length, offset).to_le_bytes();
        // SAFETY: the host reads the bytes of `score`.
        unsafe { emit(score.as_ptr(), score.len()) }
    }
}
