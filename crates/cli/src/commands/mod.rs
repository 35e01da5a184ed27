//! One module per command, each with `Arguments` and `run_command`.

mod access_log;
mod admin_log;
mod agent;
mod append;
mod backtest;
mod backup;
mod bench;
mod certificates;
mod check_promises;
mod completions;
mod delete;
mod demo;
mod deploy;
mod dev;
mod explain;
mod export;
mod faults;
mod import;
mod init;
mod inspect;
mod inspect_inputs;
mod legal_hold;
mod new;
mod node;
mod node_overrides;
mod pauses;
mod query;
mod read;
mod releases;
mod retention;
mod run;
mod serve;
mod state;
mod states;
mod status;
mod subscribe;
mod table;
mod token;
mod top;
mod verify;

use tailfold_protocol::Role;

pub use self::append::join_wait_value;
use crate::executor::{block_on, block_on_pool};

#[derive(clap::Subcommand)]
pub enum Command {
    // Start a cluster.
    /// Run the example ledger on a temporary cluster, freeze an owner and check every output
    Demo(demo::Arguments),
    /// Start a local cluster, one process per node, and run until SIGINT or SIGTERM
    Dev(dev::Arguments),
    /// Create the configuration and certificates of a cluster on several machines
    Init(init::Arguments),

    // Develop a guest.
    /// Create a Rust guest project
    New(new::Arguments),
    /// Fold a file of inputs through a module, with no cluster
    Run(run::Arguments),

    // Use a cluster.
    /// Create or upgrade an application from a WebAssembly module
    Deploy(deploy::Arguments),
    /// List an application's deployments
    Deployments(deploy::DeploymentsArguments),
    /// Append records from an argument, a file or stdin
    Append(append::Arguments),
    /// Load another system's history with its original times, or finish that import
    Import(import::Arguments),
    /// Print a workload's outputs or inputs
    Read(read::Arguments),
    /// Print a workload's current state, after every acknowledged append
    Query(query::Arguments),
    /// Print the outputs of all workloads of an application as they commit
    Subscribe(subscribe::Arguments),
    /// Publish, update and read the tables that an application's workloads share
    #[command(subcommand)]
    Table(table::Command),
    /// Show the health of the cluster, or why a workload is stalled
    Status(status::Arguments),
    /// Show the busiest applications, agents and workloads, and the headroom
    Top(top::Arguments),

    // Handle releases and faults.
    /// Deploy an application's canary to every workload
    Promote(releases::PromoteArguments),
    /// Withdraw an application's canary, or else its latest deployment
    Rollback(releases::RollbackArguments),
    /// Stop processing a workload or an application; inputs are still saved
    Pause(pauses::Arguments),
    /// Continue processing a paused workload or application, or a restored cluster
    Resume(pauses::ResumeArguments),
    /// List the inputs that a limit, a trap, a panic or a skip rejected
    Rejections(faults::RejectionArguments),
    /// Append the inputs that `rejections` lists again, each once
    Redrive(faults::Arguments),

    // Audit.
    /// Show a workload's state: the latest, or at an offset or a time
    State(state::Arguments),
    /// Print the state of every workload of an application at a time, as JSON Lines
    States(states::Arguments),
    /// Show each input of a period, its outputs, the module that ran and the change in the state
    Explain(explain::Arguments),
    /// Replay a workload, an application or an export, and compare it with its stored history
    Verify(verify::Arguments),
    /// Replay a period on a candidate module, and print each output and final state that differs
    Backtest(backtest::Arguments),
    /// Write a period of one workload to a file that `verify` checks with no cluster
    Export(export::Arguments),

    // Administer a cluster.
    /// Create, list and revoke access tokens
    #[command(subcommand)]
    Token(token::Command),
    /// Show or change for how long history and idempotency keys are kept
    Retention(retention::Arguments),
    /// Keep the history of a workload or an application past the audit horizon
    #[command(subcommand)]
    LegalHold(legal_hold::Command),
    /// End a workload or an application; its history is erased after the audit horizon
    Delete(delete::Arguments),
    /// Show, verify and wait for the continuous backup
    #[command(subcommand)]
    Backup(backup::Command),
    /// Print the log of administrative actions
    AdminLog(admin_log::Arguments),
    /// Print who read inputs and past states, and whose requests were refused
    AccessLog(access_log::Arguments),
    /// List, add, drain and remove nodes
    Node(node::Arguments),
    /// Renew certificates and rotate the certificate authority
    Certificates(certificates::Arguments),
    /// Describe and verify the data files of a stopped log node
    Inspect(inspect::Arguments),

    // Test a cluster.
    /// Apply open-loop load and faults, and check every output
    Bench(Box<bench::Arguments>),
    /// Record clients of a running cluster and check their history against each promise
    CheckPromises(check_promises::Arguments),

    // Run one node.
    /// Run a log node
    Log(serve::Arguments),
    /// Run an agent
    Agent(agent::Arguments),
    /// Run a gateway
    Gateway(serve::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            // Start a cluster.
            Self::Demo(arguments) => block_on_pool(demo::run_command(arguments)),
            Self::Dev(arguments) => dev::run_command(arguments),
            Self::Init(arguments) => init::run_command(arguments),

            // Develop a guest.
            Self::New(arguments) => new::run_command(arguments),
            Self::Run(arguments) => run::run_command(arguments),

            // Use a cluster.
            Self::Deploy(arguments) => block_on_pool(deploy::run_command(arguments)),
            Self::Deployments(arguments) => block_on(deploy::list_deployments(arguments)),
            Self::Append(arguments) => block_on(append::run_command(arguments)),
            Self::Import(arguments) => block_on(import::run_command(arguments)),
            Self::Read(arguments) => block_on(read::run_command(arguments)),
            Self::Query(arguments) => block_on(query::run_command(arguments)),
            Self::Subscribe(arguments) => block_on(subscribe::run_command(arguments)),
            Self::Table(command) => block_on(table::run_command(command)),
            Self::Status(arguments) => block_on(status::run_command(arguments)),
            Self::Top(arguments) => block_on(top::run_command(arguments)),

            // Handle releases and faults.
            Self::Promote(arguments) => block_on(releases::promote_canary(arguments)),
            Self::Rollback(arguments) => block_on(releases::roll_back(arguments)),
            Self::Pause(arguments) => block_on(pauses::pause_workloads(arguments)),
            Self::Resume(arguments) => block_on(pauses::resume_workloads(arguments)),
            Self::Rejections(arguments) => block_on(faults::list_faults(arguments)),
            Self::Redrive(arguments) => block_on(faults::redrive_faults(arguments)),

            // Audit.
            Self::State(arguments) => block_on(state::run_command(arguments)),
            Self::States(arguments) => block_on_pool(states::run_command(arguments)),
            Self::Explain(arguments) => block_on(explain::run_command(arguments)),
            Self::Verify(arguments) => block_on(verify::run_command(arguments)),
            Self::Backtest(arguments) => backtest::run_command(arguments),
            Self::Export(arguments) => block_on_pool(export::run_command(arguments)),

            // Administer a cluster.
            Self::Token(command) => block_on(token::run_command(command)),
            Self::Retention(arguments) => block_on(retention::run_command(arguments)),
            Self::LegalHold(command) => block_on(legal_hold::run_command(command)),
            Self::Delete(arguments) => block_on(delete::run_command(arguments)),
            Self::Backup(command) => block_on(backup::run_command(command)),
            Self::AccessLog(arguments) => block_on(access_log::run_command(arguments)),
            Self::AdminLog(arguments) => block_on(admin_log::run_command(arguments)),
            Self::Node(arguments) => block_on(node::run_command(arguments)),
            Self::Certificates(arguments) => block_on(certificates::run_command(arguments)),
            Self::Inspect(arguments) => inspect::run_command(arguments),

            // Test a cluster.
            Self::Bench(arguments) => block_on_pool(bench::run_command(*arguments)),
            Self::CheckPromises(arguments) => block_on_pool(check_promises::run_command(arguments)),

            // Run one node.
            Self::Log(arguments) => serve::run_command(Role::Log, arguments),
            Self::Agent(arguments) => agent::run_command(arguments),
            Self::Gateway(arguments) => serve::run_command(Role::Gateway, arguments),
            Self::Completions(arguments) => completions::run_command(arguments),
        }
    }

    /// Returns whether the command is a server process, whose stderr is its log.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Log(_) | Self::Agent(_) | Self::Gateway(_))
    }
}
