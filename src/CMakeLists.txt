# Each layer may include only those above it.
hitless_layer(base absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector fmt::fmt PkgConfig::isal)
