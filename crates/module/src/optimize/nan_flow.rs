//! Decides where a function canonicalizes NaNs.
//!
//! By definition, every result of float arithmetic is canonical. Further arithmetic and comparisons
//! treat all NaNs alike, so only an operator that reveals a value's bits needs that. The function's
//! values form a graph through its locals and `select`s:
//!
//! - If canonicalization changes no other source of a revealed value, it happens just before the
//!   value is revealed. A sum is therefore canonicalized once, after its loop.
//! - Otherwise, as when a loaded value can take the same path, each arithmetic source does it.
//!
//! An operand of a call, a branch or a block counts as revealed.

use std::collections::HashMap;

use wasmparser::{
    FuncToValidate, FuncValidator, FunctionBody, Operator, ValType, ValidatorResources,
};

use super::float_operators::{
    ALL_LANES, Lane, LaneSet, get_arithmetic_lane, get_canonical_lanes, get_insensitive_lane,
};
use crate::ValidationError;

/// Each branch compares all float locals. Beyond these bounds on that work, a local's value counts as
/// revealed, so that time and memory stay linear in the function's size.
const MAX_COMPARISONS_PER_OPERATOR: usize = 64;
const MAX_COMPARISON_COUNT: usize = 1 << 21;

/// Applies to the result of an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Canonicalization {
    pub lane: Lane,
    pub is_vector: bool,
}

/// An index in [`ValueGraph::values`]. The first four values are exact, and have their index as
/// their `canonical_lanes`.
type ValueId = usize;
const UNKNOWN_VALUE: ValueId = 0;
const ZERO_VALUE: ValueId = ALL_LANES as ValueId;

#[derive(Clone, Default)]
struct Value {
    /// The lane types whose canonicalization keeps the value that the definition gives.
    canonical_lanes: LaneSet,
    /// The lane types in which the processor's value can have other NaNs than that one.
    inexact_lanes: LaneSet,
    /// The operator's index and its canonicalization, for a result of arithmetic.
    arithmetic: Option<(usize, Canonicalization)>,
    sources: Vec<ValueId>,
}

struct ValueGraph {
    values: Vec<Value>,
}

impl ValueGraph {
    fn new() -> Self {
        let create_exact = |canonical_lanes| Value { canonical_lanes, ..Value::default() };
        Self { values: (0..=ALL_LANES).map(create_exact).collect() }
    }

    fn add_value(&mut self, value: Value) -> ValueId {
        self.values.push(value);
        self.values.len() - 1
    }

    fn add_arithmetic(&mut self, operator_index: usize, site: Canonicalization) -> ValueId {
        let (canonical_lanes, inexact_lanes) = (site.lane.to_set(), site.lane.to_set());
        let arithmetic = Some((operator_index, site));
        self.add_value(Value { canonical_lanes, inexact_lanes, arithmetic, sources: Vec::new() })
    }

    /// Adds a value that is one of `sources`.
    fn add_choice(&mut self, sources: Vec<ValueId>) -> ValueId {
        self.add_value(Value { canonical_lanes: ALL_LANES, sources, ..Value::default() })
    }

    /// Computes the lane sets of each choice from those of its sources.
    fn propagate_lanes(&mut self) {
        let mut users = vec![Vec::new(); self.values.len()];
        for (id, value) in self.values.iter().enumerate() {
            value.sources.iter().for_each(|source| users[*source].push(id));
        }
        let mut pending: Vec<_> = (0..self.values.len()).rev().collect();
        while let Some(id) = pending.pop() {
            let Value { canonical_lanes, inexact_lanes, .. } = self.values[id];
            for &user_id in &users[id] {
                let user = &mut self.values[user_id];
                let old = (user.canonical_lanes, user.inexact_lanes);
                user.canonical_lanes &= canonical_lanes;
                user.inexact_lanes |= inexact_lanes;
                if old != (user.canonical_lanes, user.inexact_lanes) {
                    pending.push(user_id);
                }
            }
        }
    }

    /// Canonicalizes every arithmetic source of the value with `id`.
    fn make_exact(&mut self, id: ValueId, sites: &mut [Option<Canonicalization>]) {
        let mut pending = vec![id];
        while let Some(id) = pending.pop() {
            let value = &mut self.values[id];
            if std::mem::take(&mut value.inexact_lanes) != 0 {
                pending.extend(&value.sources);
                if let Some((operator_index, site)) = value.arithmetic {
                    sites[operator_index] = Some(site);
                }
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Operand {
    value: ValueId,
    /// The index of the operator that pushed it.
    producer_index: usize,
    is_vector: bool,
}

/// The value of each tracked local, or `None` in unreachable code.
type Locals = Option<Vec<ValueId>>;

/// A `block`, `if` or `loop`, or the function's body.
#[derive(Default)]
struct Construct {
    is_loop: bool,
    /// At the target of its branches.
    target_locals: Locals,
    /// Of an `if` whose `else` has not begun.
    else_locals: Locals,
}

struct FlowBuilder {
    graph: ValueGraph,
    operands: Vec<Operand>,
    /// Each consumed operand, and the lane types whose NaNs its consumer treats alike.
    uses: Vec<(Operand, LaneSet)>,
    /// Maps a tracked local's index to its index in `locals`.
    local_slots: HashMap<u32, usize>,
    locals: Locals,
    constructs: Vec<Construct>,
}

fn is_float_type(value_type: Option<ValType>) -> bool {
    matches!(value_type, Some(ValType::F32 | ValType::F64 | ValType::V128))
}

/// Returns the float locals that `operators` write, or none if tracking them is too expensive.
fn select_tracked_locals(
    validator: &FuncValidator<ValidatorResources>,
    operators: &[Operator<'_>],
) -> HashMap<u32, usize> {
    use Operator::*;
    let (mut slots, mut branch_count) = (HashMap::new(), 0);
    for operator in operators {
        match operator {
            LocalSet { local_index } | LocalTee { local_index }
                if is_float_type(validator.get_local_type(*local_index)) =>
            {
                let slot = slots.len();
                slots.entry(*local_index).or_insert(slot);
            }
            BrTable { targets } => branch_count += targets.len() as usize + 1,
            Loop { .. } | If { .. } | Else | End | Br { .. } | BrIf { .. } => branch_count += 1,
            _ => {}
        }
    }
    let max_count = MAX_COMPARISON_COUNT.min(MAX_COMPARISONS_PER_OPERATOR * operators.len());
    if slots.len() * branch_count <= max_count { slots } else { HashMap::new() }
}

impl FlowBuilder {
    /// Adds a path from the current operator to the target of the construct at `depth`.
    fn add_branch(&mut self, depth: u32) {
        let Some(locals) = &self.locals else { return };
        let index = self.constructs.len() - 1 - depth as usize;
        let Construct { is_loop, target_locals, .. } = &mut self.constructs[index];
        let targets = target_locals.get_or_insert_with(|| locals.clone());
        for (target, &value) in targets.iter_mut().zip(locals).filter(|(old, new)| **old != **new) {
            match is_loop {
                true => self.graph.values[*target].sources.push(value),
                false => *target = self.graph.add_choice(vec![*target, value]),
            }
        }
    }

    fn follow_control(&mut self, operator: &Operator<'_>) -> Result<(), ValidationError> {
        use Operator::*;
        match operator {
            Block { .. } => self.constructs.push(Construct::default()),
            If { .. } => {
                let else_locals = self.locals.clone();
                self.constructs.push(Construct { else_locals, ..Construct::default() });
            }
            Loop { .. } => {
                for value in self.locals.iter_mut().flatten() {
                    *value = self.graph.add_choice(vec![*value]);
                }
                let target_locals = self.locals.clone();
                self.constructs.push(Construct { is_loop: true, target_locals, else_locals: None });
            }
            Else => self.begin_else(),
            End if self.constructs.pop_if(|construct| construct.is_loop).is_some() => {}
            End => {
                self.begin_else();
                self.add_branch(0);
                self.locals = self.constructs.pop().and_then(|construct| construct.target_locals);
            }
            Br { relative_depth } | BrIf { relative_depth } => self.add_branch(*relative_depth),
            BrTable { targets } => {
                self.add_branch(targets.default());
                for depth in targets.targets() {
                    self.add_branch(depth?);
                }
            }
            _ => {}
        }
        if matches!(operator, Br { .. } | BrTable { .. } | Return | Unreachable) {
            self.locals = None;
        }
        Ok(())
    }

    /// Ends the first arm of the innermost construct. Only an `if` has a reachable second one.
    fn begin_else(&mut self) {
        self.add_branch(0);
        self.locals = self.constructs.last_mut().and_then(|construct| construct.else_locals.take());
    }

    fn find_local(&mut self, local_index: u32) -> Option<&mut ValueId> {
        Some(&mut self.locals.as_mut()?[*self.local_slots.get(&local_index)?])
    }

    /// Consumes the `popped` operands of `operator`, and returns the value of its results.
    fn follow_values(&mut self, operator: &Operator<'_>, popped: &[Operand]) -> ValueId {
        use Operator::*;
        match (operator, popped) {
            (LocalGet { local_index }, _) => {
                return self.find_local(*local_index).map_or(UNKNOWN_VALUE, |value| *value);
            }
            (LocalSet { local_index } | LocalTee { local_index }, [operand]) => {
                if let Some(local) = self.find_local(*local_index) {
                    *local = operand.value;
                    return operand.value;
                }
            }
            (Select | TypedSelect { .. }, [first, second, _]) => {
                return self.graph.add_choice(vec![first.value, second.value]);
            }
            (Drop, _) => return UNKNOWN_VALUE,
            _ => {}
        }
        let ignored_lanes = get_insensitive_lane(operator).map_or(0, Lane::to_set);
        let inexact = popped.iter().filter(|operand| operand.value > ZERO_VALUE);
        self.uses.extend(inexact.map(|operand| (*operand, ignored_lanes)));
        get_canonical_lanes(operator).into()
    }

    /// Validates and follows the operator with `index`.
    fn follow_operator(
        &mut self,
        validator: &mut FuncValidator<ValidatorResources>,
        index: usize,
        operator: &Operator<'_>,
        offset: usize,
    ) -> Result<(), ValidationError> {
        let arity = operator.operator_arity(&validator.visitor(offset));
        validator.op(offset, operator)?;
        let (_, result_count) = arity.expect("a valid operator has an arity");
        let height = validator.operand_stack_height() as usize;
        let popped = self.operands.split_off(height - result_count as usize);
        let is_vector = validator.get_operand_type(0) == Some(Some(ValType::V128));
        let mut value = self.follow_values(operator, &popped);
        if let Some(lane) = get_arithmetic_lane(operator) {
            value = self.graph.add_arithmetic(index, Canonicalization { lane, is_vector });
        }
        self.operands.resize(height, Operand { value, producer_index: index, is_vector });
        self.follow_control(operator)
    }
}

/// Returns for each of the `operators` of `body` how its result is canonicalized.
pub fn place_canonicalizations(
    function: FuncToValidate<ValidatorResources>,
    body: &FunctionBody<'_>,
    operators: &[Operator<'_>],
) -> Result<Vec<Option<Canonicalization>>, ValidationError> {
    let mut sites = vec![None; operators.len()];
    if !operators.iter().any(|operator| get_arithmetic_lane(operator).is_some()) {
        return Ok(sites);
    }
    let mut validator = function.into_validator(Default::default());
    let parameter_count = validator.len_locals();
    validator.read_locals(&mut body.get_binary_reader())?;
    let local_slots = select_tracked_locals(&validator, operators);
    let mut locals = vec![ZERO_VALUE; local_slots.len()];
    for (_, slot) in local_slots.iter().filter(|(index, _)| **index < parameter_count) {
        locals[*slot] = UNKNOWN_VALUE;
    }
    let mut builder = FlowBuilder {
        graph: ValueGraph::new(),
        operands: Vec::new(),
        uses: Vec::new(),
        local_slots,
        locals: Some(locals),
        constructs: vec![Construct::default()],
    };
    for (index, operator) in operators.iter().enumerate() {
        builder.follow_operator(&mut validator, index, operator, body.range().start)?;
    }

    let FlowBuilder { mut graph, uses, .. } = builder;
    graph.propagate_lanes();
    for (operand, ignored_lanes) in &uses {
        let value = &graph.values[operand.value];
        if value.inexact_lanes & !ignored_lanes & !value.canonical_lanes != 0 {
            graph.make_exact(operand.value, &mut sites);
        }
    }
    for (Operand { value, producer_index, is_vector }, ignored_lanes) in uses {
        let revealed_lanes = graph.values[value].inexact_lanes & !ignored_lanes;
        let lane = [Lane::F32, Lane::F64].into_iter().find(|lane| lane.to_set() == revealed_lanes);
        if let Some(lane) = lane {
            sites[producer_index] = Some(Canonicalization { lane, is_vector });
        }
    }
    // Many uses of few results would need more code than the results themselves.
    let results = graph.values.iter().filter_map(|value| value.arithmetic);
    if sites.iter().flatten().count() > results.clone().count() {
        sites.fill(None);
        results.for_each(|(operator_index, site)| sites[operator_index] = Some(site));
    }
    Ok(sites)
}
