//! The `rootbook` command. It holds the signing key, so it links nothing from `testing/`.

fn main() -> std::process::ExitCode {
    rootbook_rpc::set_commit(rootbook_commit::commit!());
    rootbook::main()
}
