/**
 * Owns the parts that move rows between tasks and know nothing about queries: pages and their
 * encoding, the receiver's queue, link pacing, and the sketch and filter of key hashes.
 */
@NullMarked
package dev.muro.exec.exchange;

import org.jspecify.annotations.NullMarked;
