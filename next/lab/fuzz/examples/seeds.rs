//! Writes each target's seeds into a folder of its name, under the folder that is given.

use std::path::PathBuf;

fn main() -> std::io::Result<()> {
    let corpus = PathBuf::from(
        std::env::args_os()
            .nth(1)
            .expect("name the folder of corpora, such as fuzz/corpus"),
    );
    for target in stonework_lab_fuzz::TARGETS {
        std::fs::create_dir_all(corpus.join(target.name))?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            std::fs::write(
                corpus.join(target.name).join(format!("seed-{number}")),
                seed,
            )?;
        }
    }
    Ok(())
}
