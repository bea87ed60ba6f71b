/**
 * Indexes, sets and sums: structures whose logical changes commute although their objects' do not.
 * This package has their algorithms, on any view. The typed layer supplies their stored form.
 */
@NullMarked
package dev.keelson.client.internal.index;

import org.jspecify.annotations.NullMarked;
