mod key_update;
mod tokens;
mod vectors;
