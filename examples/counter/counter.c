// Counts a workload's inputs and bytes, using the guest ABI without an SDK or a C library.
//
//   clang --target=wasm32 -O2 -nostdlib -mbulk-memory -Wl,--no-entry,--export=__wasm_call_ctors -o counter.wasm counter.c

#include <stdint.h>

#define IMPORT(name) __attribute__((import_module("tailfold"), import_name(name)))
#define EXPORT(name) __attribute__((export_name(name)))

IMPORT("read") void read_argument(void *pointer);
IMPORT("emit") void emit_record(const void *pointer, uint32_t length);

static struct {
    uint64_t input_count;
    uint64_t byte_count;
} state;

static char *append_text(char *cursor, const char *text) {
    while (*text) *cursor++ = *text++;
    return cursor;
}

static char *append_integer(char *cursor, uint64_t value) {
    if (value >= 10) cursor = append_integer(cursor, value / 10);
    *cursor = (char)('0' + value % 10);
    return cursor + 1;
}

static void emit_state_json(void) {
    char buffer[80];
    char *cursor = append_integer(append_text(buffer, "{\"input_count\":"), state.input_count);
    cursor = append_integer(append_text(cursor, ",\"byte_count\":"), state.byte_count);
    emit_record(buffer, (uint32_t)(append_text(cursor, "}") - buffer));
}

// Rejects the call. `record` is "tailfold:abort:" followed by the reason.
static void abort_call(const char *record) {
    uint32_t length = 0;
    while (record[length]) length++;
    emit_record(record, length);
    __builtin_trap();
}

EXPORT("apply") void apply(uint32_t length, int64_t offset, int64_t timestamp_us) {
    state.input_count++;
    state.byte_count += length;
    // The sandbox undoes both increments.
    if (length == 0) abort_call("tailfold:abort:the input is empty");
    emit_state_json();
}

EXPORT("query") void query(uint32_t length) { emit_state_json(); }

EXPORT("export_state") void export_state(void) { emit_record(&state, sizeof state); }

EXPORT("import_state") void import_state(uint32_t length) {
    if (length != sizeof state) abort_call("tailfold:abort:the state must have 16 bytes");
    read_argument(&state);
}
