//! libFuzzer's entry point. `TARGET` names the target, and its seeds are written to `CORPUS`.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs, path::PathBuf};

use rootbook_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    env::var("TARGET").ok().and_then(|name| Target::named(&name)).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        std::process::exit(0)
    })
});

libfuzzer_sys::fuzz_target!(
    init: {
        let seeds = (TARGET.seeds)();
        if let Some(corpus) = env::var_os("CORPUS").map(PathBuf::from) {
            for (number, seed) in seeds.iter().enumerate() {
                fs::write(corpus.join(format!("seed-{number}")), seed).unwrap();
            }
        }
    },
    |input: &[u8]| {
        TARGET.run(input);
    }
);
