//! A guest that looks up two keys, or walks a forest that is both a constant and a raw table.

#[derive(Clone, Copy)]
#[repr(C)]
struct Node {
    feature: u32,
    threshold: f32,
    children: [u32; 2],
}

#[repr(C, align(64))]
struct Aligned<T>(T);

const FOREST_BYTES: usize = include_bytes!(env!("FOREST_FILE")).len();
const NODES_PER_TREE: u32 = 256;
const LEAF: u32 = u32::MAX;
static FOREST: Aligned<[u8; FOREST_BYTES]> = Aligned(*include_bytes!(env!("FOREST_FILE")));

#[link(wasm_import_module = "tailfold")]
unsafe extern "C" {
    fn read(pointer: *mut u8);
    safe fn emit(pointer: *const u8, length: usize);
    fn lookup(name: *const u8, name_length: usize, key: *const u8, key_length: usize, value: *mut u8, capacity: usize) -> i32;
    safe fn open_raw_table(name: *const u8, name_length: usize) -> u32;
    safe fn load_raw_u32(offset: u32) -> u32;
}

/// `read_node` takes a node's index.
fn score_forest(seed: u64, read_node: impl Fn(u32) -> Node) -> f32 {
    let mut random = seed.wrapping_mul(0x9e3779b97f4a7c15);
    let features: [f32; 256] = core::array::from_fn(|_| {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
        (random >> 40) as u32 as f32 / 16777216.0
    });
    let score_tree = |mut index| loop {
        let Node { feature, threshold, children: [left, right] } = read_node(index);
        if feature == LEAF {
            return threshold;
        }
        index = if features[feature as usize] > threshold { right } else { left };
    };
    (0..(FOREST_BYTES / size_of::<Node>()) as u32).step_by(NODES_PER_TREE as usize).map(score_tree).sum()
}

/// An input is the number of its case, and two keys of 16 bytes.
#[unsafe(no_mangle)]
extern "C" fn apply(_length: u32, offset: u64, _timestamp_us: i64) {
    let (mut input, mut value) = ([0; 33], [0; 128]);
    // SAFETY: every input has this size.
    unsafe { read(input.as_mut_ptr()) };
    let result = match input[0] {
        0 => 0.0,
        1 => (input[1..].chunks(16))
            // SAFETY: the host writes at most 128 bytes.
            .map(|key| unsafe { lookup(b"cards".as_ptr(), 5, key.as_ptr(), 16, value.as_mut_ptr(), 128) } as f32)
            .sum(),
        2 => {
            // SAFETY: the bytes are aligned, and every bit pattern is a node.
            let nodes = unsafe { FOREST.0.align_to::<Node>().1 };
            score_forest(offset, |index| nodes[index as usize])
        }
        _ => {
            open_raw_table(b"forest".as_ptr(), 6);
            score_forest(offset, |index| {
                // As in the SDK's `read_u32_array`.
                let [feature, threshold, left, right] =
                    core::array::from_fn(|word| load_raw_u32((index << 4).wrapping_add(4 * word as u32)));
                Node { feature, threshold: f32::from_bits(threshold), children: [left, right] }
            })
        }
    };
    emit(result.to_le_bytes().as_ptr(), 4);
}
